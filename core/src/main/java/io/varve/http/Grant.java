package io.varve.http;

import io.varve.base.Tenant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a token stands for.
 *
 * @param name names the caller in records
 * @param tenant is there exactly if the access is {@link Access#TENANT}
 * @param digest tells apart the tokens of one name
 * @param exportTo the lake's directories under which it may export, or null for all
 * @param refusesMarked whether its queries fail rather than get a marked answer
 */
public record Grant(
    String name,
    Access access,
    @Nullable Tenant tenant,
    String digest,
    @Nullable List<String> exportTo,
    boolean refusesMarked) {
  /** For no token in particular. */
  public Grant(String name, Access access, @Nullable Tenant tenant) {
    this(name, access, tenant, "", tenant == null ? null : List.of(), false);
  }

  public Grant exportingTo(List<String> directories) {
    return new Grant(name, access, tenant, digest, List.copyOf(directories), refusesMarked);
  }

  public Grant refusingMarked() {
    return new Grant(name, access, tenant, digest, exportTo, true);
  }

  Grant ofToken(String tokenDigest) {
    return new Grant(name, access, tenant, tokenDigest, exportTo, refusesMarked);
  }

  public Grant {
    if ((access == Access.TENANT) != (tenant != null)) {
      throw new IllegalArgumentException("A tenant and its access go together");
    }
  }
}
