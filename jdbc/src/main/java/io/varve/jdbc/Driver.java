package io.varve.jdbc;

import java.net.URI;
import java.net.URISyntaxException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLNonTransientConnectionException;
import java.util.Properties;
import org.apache.calcite.avatica.AvaticaFactory;
import org.apache.calcite.avatica.ConnectStringParser;
import org.apache.calcite.avatica.DriverVersion;
import org.jspecify.annotations.Nullable;

/** Takes URLs such as {@code jdbc:varve:http://127.0.0.1:8400;sqlTimeZone=Europe/Berlin}. */
public final class Driver extends org.apache.calcite.avatica.remote.Driver {
  private static final String PREFIX = "jdbc:varve:";
  private static final String PATH = "/v1/jdbc/varve";

  static {
    new Driver().register();
  }

  @Override
  protected String getConnectStringPrefix() {
    return PREFIX;
  }

  @Override
  protected AvaticaFactory createFactory() {
    return new Factory();
  }

  @Override
  protected DriverVersion createDriverVersion() {
    return DriverVersion.load(
        Driver.class,
        "io/varve/jdbc/version.properties",
        "Varve JDBC driver",
        "unknown",
        "Varve",
        "unknown");
  }

  /** Avatica sends only properties to the router, so the URL's settings become properties. */
  @Override
  public @Nullable Connection connect(String url, @Nullable Properties given) throws SQLException {
    if (!acceptsURL(url)) {
      return null;
    }
    String[] parts = url.substring(PREFIX.length()).split(";", 2);
    Properties settings = new Properties();
    if (given != null) {
      given.stringPropertyNames().forEach(key -> settings.put(key, given.getProperty(key)));
      given.forEach((key, value) -> settings.put(key.toString(), value.toString()));
    }
    settings.putAll(ConnectStringParser.parse(parts.length > 1 ? parts[1] : ""));
    settings.putIfAbsent("transparent_reconnection", "true");
    useToken(settings);
    requireOneZone(settings);
    try {
      Connection connection = super.connect(PREFIX + "url=" + endpoint(parts[0]), settings);
      // Avatica can reopen a connection only once it has read its properties.
      connection.getAutoCommit();
      return connection;
    } catch (RuntimeException e) {
      throw new SQLException("Cannot connect to " + parts[0] + ": " + e.getMessage(), "08001", e);
    }
  }

  /** Avatica keeps its own {@code timeZone} from the router, and this driver has no use for it. */
  private static void requireOneZone(Properties settings) throws SQLException {
    String zone = settings.getProperty("sqlTimeZone", "UTC");
    for (String key : settings.stringPropertyNames()) {
      if (key.equalsIgnoreCase("timeZone") && !settings.getProperty(key).equals(zone)) {
        throw new SQLNonTransientConnectionException(
            "The setting '" + key + "' has no effect: did you mean 'sqlTimeZone'?", "08001");
      }
    }
  }

  private static void useToken(Properties settings) {
    Object token = settings.remove("password");
    if (token != null && !token.equals("")) {
      settings.put("authentication", "BASIC");
      settings.put("avatica_user", "varve");
      settings.put("avatica_password", token);
    }
  }

  private static String endpoint(String router) throws SQLException {
    try {
      URI address = new URI(router);
      if (router.matches("(?i)https?://[^/@?#]+(/[^?#]*)?") && address.getRawAuthority() != null) {
        return router.replaceFirst("/$", "") + PATH;
      }
    } catch (URISyntaxException e) {
      throw badUrl(e);
    }
    throw badUrl(null);
  }

  private static SQLException badUrl(@Nullable Exception cause) {
    return new SQLNonTransientConnectionException(
        "A URL is " + PREFIX + "http://HOST:PORT, with each setting after it as ;NAME=VALUE",
        "08001",
        cause);
  }
}
