package io.varve.cluster.node;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Tenant;
import io.varve.base.VarveException;
import io.varve.http.Access;
import io.varve.http.Grant;
import io.varve.http.Tokens;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The contents of {@link Secrets#TOKENS}, in which any list may be left out. */
public record TokenFile(
    List<String> read,
    List<String> write,
    List<String> admin,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Named> named) {

  public TokenFile {
    read = Objects.requireNonNullElse(read, List.of());
    write = Objects.requireNonNullElse(write, List.of());
    admin = Objects.requireNonNullElse(admin, List.of());
    named = Objects.requireNonNullElse(named, List.of());
  }

  /** Tokens under one name. They have either a level, or tables and so are a tenant's. */
  public record Named(
      String name,
      List<String> tokens,
      @Nullable String access,
      @Nullable Map<String, String> tables,
      @Nullable List<String> exportTo,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean refuseMarked) {
    public Named {
      if (name == null || name.isBlank() || tokens == null) {
        throw VarveException.badInput("Each entry of 'named' needs 'name' and 'tokens'");
      }
    }

    private Grant grant() {
      return Boolean.TRUE.equals(refuseMarked) ? rights().refusingMarked() : rights();
    }

    private Grant rights() {
      if (exportTo == null) {
        return reading();
      }
      if (!exportTo.stream().allMatch(uri -> uri != null && uri.matches("(s3://|file:///).*"))) {
        throw VarveException.badInput(
            "The 'exportTo' of " + name + " must list URIs that start with s3:// or file:///");
      }
      return reading().exportingTo(exportTo);
    }

    private Grant reading() {
      if (tables == null) {
        return new Grant(name, level(), null);
      }
      if (access != null) {
        throw VarveException.badInput(name + " has 'tables', so it can have no 'access'");
      }
      tables.forEach((table, filter) -> {
        if (filter == null || filter.isBlank()) {
          throw VarveException.badInput(
              name + " needs a filter on " + table + ". For all its rows, write \"TRUE\"");
        }
      });
      return new Grant(name, Access.TENANT, new Tenant(name, tables));
    }

    private Access level() {
      return switch (access) {
        case "read" -> Access.READ;
        case "write" -> Access.WRITE;
        case "admin" -> Access.ADMIN;
        case null, default ->
            throw VarveException.badInput(
                name + " needs 'tables', or an 'access' of read, write or admin");
      };
    }
  }

  /** A token that can read the cluster's status, and grants little more. */
  public @Nullable String weakest() {
    Stream<List<String>> unlimited =
        named.stream().filter(entry -> entry != null && entry.tables == null).map(Named::tokens);
    return Stream.concat(Stream.of(read, write, admin), unlimited)
        .flatMap(List::stream)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  Tokens toTokens() {
    var tokens = new Tokens.Builder();
    tokens.add(Access.READ, read).add(Access.WRITE, write).add(Access.ADMIN, admin);
    Set<String> names = new HashSet<>();
    for (Named entry : named) {
      if (entry == null) {
        throw VarveException.badInput("Each entry of 'named' must be an object");
      }
      if (!names.add(entry.name)) {
        throw VarveException.badInput("The name " + entry.name + " is given twice");
      }
      tokens.add(entry.grant(), entry.tokens);
    }
    return tokens.build();
  }
}
