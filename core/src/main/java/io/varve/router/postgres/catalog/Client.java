package io.varve.router.postgres.catalog;

import java.time.ZoneId;
import java.util.Map;

/** What a query on the catalog can learn of its session. */
public interface Client {
  String user();

  String database();

  int processId();

  ZoneId zone();

  /** By their names in lower case. */
  Map<String, String> settings();

  /** It fails if there is none. */
  String setting(String name);

  /** Gives the value that it then has. */
  String set(String name, String value, boolean local);
}
