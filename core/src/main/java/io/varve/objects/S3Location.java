package io.varve.objects;

import io.varve.base.VarveException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;

/**
 * {@code s3://BUCKET/PREFIX?region=REGION&endpoint=URL&profile=NAME}, in which only the bucket is
 * required.
 *
 * @param prefix empty, or ending in a slash
 * @param endpoint set for a server other than Amazon's
 * @param profile names its credentials in the AWS files, for a process that uses two accounts
 */
record S3Location(
    String bucket,
    String prefix,
    @Nullable String region,
    @Nullable URI endpoint,
    @Nullable String profile) {
  S3Location(String bucket, String prefix, @Nullable String region, @Nullable URI endpoint) {
    this(bucket, prefix, region, endpoint, null);
  }

  /** Messages don't quote the location: someone may have put a secret in it. */
  static S3Location parse(String location) {
    try {
      URI uri = new URI(location);
      Map<String, String> options = options(uri.getQuery());
      String endpoint = options.get("endpoint");
      if (uri.getAuthority() == null
          || location.contains("@")
          || !Set.of("region", "endpoint", "profile").containsAll(options.keySet())
          || (endpoint != null && !endpoint.matches("https?://.+"))) {
        throw malformed();
      }
      String folder = uri.getPath().replaceAll("^/+|/+$", "");
      return new S3Location(
          uri.getAuthority(),
          folder.isEmpty() ? "" : folder + "/",
          options.get("region"),
          endpoint == null ? null : new URI(endpoint),
          options.get("profile"));
    } catch (URISyntaxException e) {
      throw malformed();
    }
  }

  /**
   * A machine's cloud role is for Amazon, so it is neither fetched for nor shown to another server.
   */
  AwsCredentialsProvider credentials() {
    if (profile != null) {
      return ProfileCredentialsProvider.create(profile);
    }
    return endpoint == null
        ? DefaultCredentialsProvider.builder().build()
        : AwsCredentialsProviderChain.of(
            EnvironmentVariableCredentialsProvider.create(), ProfileCredentialsProvider.create());
  }

  private static Map<String, String> options(@Nullable String query) {
    Map<String, String> options = new HashMap<>();
    for (String option : query == null ? new String[0] : query.split("&", -1)) {
      String[] pair = option.split("=", 2);
      if (pair.length != 2 || pair[1].isEmpty()) {
        throw malformed();
      }
      options.put(pair[0], pair[1]);
    }
    return options;
  }

  private static VarveException malformed() {
    return VarveException.badInput(
        "An S3 location is s3://BUCKET/PREFIX, with an optional ?region=REGION&endpoint=https://HOST&profile=NAME."
            + " Credentials go in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
  }
}
