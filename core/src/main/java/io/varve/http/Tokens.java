package io.varve.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.Digests;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides what a request's {@code Authorization} header grants. */
public final class Tokens {
  /** No tokens are set, so everyone is an administrator. Only for loopback. */
  public static final Tokens NONE = new Tokens(List.of());

  private static final int MIN_LENGTH = 16;

  private record Grant(byte[] token, Access access) {}

  private final List<Grant> grants;

  private Tokens(List<Grant> grants) {
    this.grants = grants;
  }

  public static Tokens of(Map<Access, List<String>> tokens) {
    List<Grant> grants = new ArrayList<>();
    tokens.forEach((access, texts) -> {
      for (String text : texts) {
        if (text == null || text.length() < MIN_LENGTH) {
          throw VarveException.badInput("A token needs at least " + MIN_LENGTH + " characters");
        }
        grants.add(new Grant(text.getBytes(UTF_8), access));
      }
    });
    if (grants.isEmpty()) {
      throw VarveException.badInput("At least one token is needed");
    }
    return new Tokens(List.copyOf(grants));
  }

  /** The caller's access, or a 401 or 403 if it falls short of {@code needed}. */
  Access authorize(@Nullable String header, Access needed) {
    Access granted = grants.isEmpty() ? Access.ADMIN : grantedTo(presented(header));
    if (granted.includes(needed)) {
      return granted;
    }
    if (granted == Access.OPEN) {
      throw new VarveException(
          ErrorCode.UNAUTHENTICATED,
          header == null
              ? "Send a token as 'Authorization: Bearer TOKEN', or as the password of Basic"
              : "The token is not valid");
    }
    throw new VarveException(
        ErrorCode.FORBIDDEN, "This needs " + needed + " access, and the token grants " + granted);
  }

  /** Compares with every token in constant time, so that timing reveals none of them. */
  private Access grantedTo(byte[] token) {
    Access best = Access.OPEN;
    for (Grant grant : grants) {
      if (MessageDigest.isEqual(token, grant.token()) && grant.access().includes(best)) {
        best = grant.access();
      }
    }
    return best;
  }

  /** Tells tokens apart by the start of their SHA-256, and reveals none. */
  static String describe(@Nullable String header, Access access) {
    byte[] token = presented(header);
    return token.length == 0
        ? "anonymous"
        : access.name().toLowerCase(Locale.ROOT)
            + " token "
            + HexFormat.of().formatHex(Digests.sha256().digest(token), 0, 4);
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
