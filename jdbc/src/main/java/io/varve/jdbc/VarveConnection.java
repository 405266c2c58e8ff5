package io.varve.jdbc;

import java.sql.SQLException;
import java.time.ZoneId;
import java.util.Properties;
import org.apache.calcite.avatica.AvaticaConnection;
import org.apache.calcite.avatica.AvaticaFactory;
import org.apache.calcite.avatica.UnregisteredDriver;

/** A connection that knows the zone in which its queries tell the time. */
final class VarveConnection extends AvaticaConnection {
  private final ZoneId zone;
  private volatile boolean readOnly;

  VarveConnection(
      UnregisteredDriver driver, AvaticaFactory factory, String url, Properties settings) {
    super(driver, factory, url, settings);
    zone = ZoneId.of(settings.getProperty("sqlTimeZone", "UTC"));
  }

  @Override
  public void setReadOnly(boolean wanted) throws SQLException {
    checkOpen();
    readOnly = wanted;
  }

  @Override
  public boolean isReadOnly() throws SQLException {
    checkOpen();
    return readOnly;
  }

  ZoneId zone() {
    return zone;
  }
}
