package io.varve.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.Digests;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides what a request's {@code Authorization} header grants. */
public final class Tokens {
  /** No tokens are set, so everyone is an administrator. Only for loopback. */
  public static final Tokens NONE = new Tokens(Map.of());

  private static final int MIN_LENGTH = 16;
  private static final int FINGERPRINT_DIGITS = 8;
  static final Grant NOBODY = new Grant("anonymous", Access.OPEN, null);
  static final Grant ANYBODY = new Grant("anonymous", Access.ADMIN, null);

  /** By each token's SHA-256, so that the time of a look-up reveals no token. */
  private volatile Map<String, Grant> grants;

  private Tokens(Map<String, Grant> grants) {
    this.grants = grants;
  }

  /** Collects tokens, and refuses a set that is unsafe. */
  public static final class Builder {
    private final Map<String, Grant> grants = new HashMap<>();

    /** Tokens without a name, which records tell apart by the start of their SHA-256. */
    public Builder add(Access access, List<String> tokens) {
      String level = access.name().toLowerCase(Locale.ROOT);
      for (String token : tokens) {
        String digest = checkedDigest(token);
        String name = level + " token " + digest.substring(0, FINGERPRINT_DIGITS);
        grants.merge(digest, new Grant(name, access, null).ofToken(digest), Builder::stronger);
      }
      return this;
    }

    public Builder add(Grant grant, List<String> tokens) {
      for (String token : tokens) {
        String digest = checkedDigest(token);
        grants.merge(digest, grant.ofToken(digest), Builder::stronger);
      }
      return this;
    }

    public Tokens build() {
      if (grants.isEmpty()) {
        throw VarveException.badInput("At least one token is needed");
      }
      return new Tokens(Map.copyOf(grants));
    }

    private static Grant stronger(Grant first, Grant second) {
      if (first.tenant() != null || second.tenant() != null) {
        throw VarveException.badInput(
            "A tenant's token is given twice: as " + first.name() + " and as " + second.name());
      }
      return second.access().includes(first.access()) ? second : first;
    }

    private static String checkedDigest(@Nullable String token) {
      if (token == null || token.length() < MIN_LENGTH) {
        throw VarveException.badInput("A token needs at least " + MIN_LENGTH + " characters");
      }
      return digest(token.getBytes(UTF_8));
    }
  }

  public static Tokens of(Map<Access, List<String>> tokens) {
    Builder builder = new Builder();
    tokens.forEach(builder::add);
    return builder.build();
  }

  /** Refuses every token from the next request on, because their file cannot be used. */
  public void revokeAll() {
    grants = Map.of();
  }

  /** Those of these tokens to which others grant the very same. */
  public Tokens sameIn(Tokens others) {
    Map<String, Grant> same = new HashMap<>(grants);
    same.entrySet().retainAll(others.grants.entrySet());
    return new Tokens(Map.copyOf(same));
  }

  /** Takes effect with the next request, on open connections too. */
  public void replaceWith(Tokens others) {
    grants = others.grants;
  }

  /** Whether a token of this name has a grant that passes a test. */
  public boolean anyGrant(String name, Predicate<Grant> test) {
    return grants.values().stream().filter(grant -> grant.name().equals(name)).anyMatch(test);
  }

  /** Whether callers need a token at all. */
  public boolean required() {
    return this != NONE;
  }

  /** As a request with this token would be judged. */
  public Grant authorizeToken(String token, Access needed) {
    return authorize("Bearer " + token, needed);
  }

  /** What the caller is granted, or a 401 or 403 if it falls short of {@code needed}. */
  Grant authorize(@Nullable String header, Access needed) {
    Grant grant = this == NONE ? ANYBODY : grants.getOrDefault(digest(presented(header)), NOBODY);
    if (grant.access().includes(needed)) {
      return grant;
    }
    if (grants.isEmpty()) {
      throw new VarveException(
          ErrorCode.UNAUTHENTICATED,
          "This node refuses every token until its token file is mended. Its log says why.");
    }
    if (grant.access() == Access.OPEN) {
      throw new VarveException(
          ErrorCode.UNAUTHENTICATED,
          header == null
              ? "Send a token as 'Authorization: Bearer TOKEN', or as the password of Basic"
              : "The token is not valid");
    }
    throw new VarveException(
        ErrorCode.FORBIDDEN,
        grant.tenant() != null
            ? "A tenant's token can only query its tables and look at their definitions"
            : "This needs " + needed + " access, and the token grants " + grant.access());
  }

  private static String digest(byte[] token) {
    return HexFormat.of().formatHex(Digests.sha256().digest(token));
  }

  private static byte[] presented(@Nullable String header) {
    String[] parts = header == null ? new String[0] : header.strip().split(" ", 2);
    if (parts.length == 2 && parts[0].equalsIgnoreCase("Bearer")) {
      return parts[1].strip().getBytes(UTF_8);
    }
    if (parts.length == 2 && parts[0].equalsIgnoreCase("Basic")) {
      return passwordOf(parts[1].strip()).getBytes(UTF_8);
    }
    return new byte[0];
  }

  private static String passwordOf(String base64) {
    try {
      String userAndPassword = new String(Base64.getDecoder().decode(base64), UTF_8);
      return userAndPassword.substring(userAndPassword.indexOf(':') + 1);
    } catch (IllegalArgumentException malformed) {
      return "";
    }
  }
}
