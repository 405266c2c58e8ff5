package io.varve.http;

import io.varve.base.Tenant;
import org.jspecify.annotations.Nullable;

/**
 * What a token stands for.
 *
 * @param name names the caller in records
 * @param tenant is there exactly if the access is {@link Access#TENANT}
 * @param refusesMarked whether its queries fail rather than get a marked answer
 * @param digest tells apart the tokens of one name
 */
public record Grant(
    String name, Access access, @Nullable Tenant tenant, boolean refusesMarked, String digest) {
  /** For no token in particular. */
  public Grant(String name, Access access, @Nullable Tenant tenant) {
    this(name, access, tenant, false, "");
  }

  public Grant {
    if ((access == Access.TENANT) != (tenant != null)) {
      throw new IllegalArgumentException("A tenant and its access go together");
    }
  }
}
