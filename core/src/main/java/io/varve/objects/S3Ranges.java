package io.varve.objects;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.varve.base.Clock;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Reads ranges without the SDK's pipeline, which costs a thread and several times the CPU. Safe for
 * many threads. See journal/fetching-without-threads.md.
 *
 * <p>It has no settings of its own. It watches the SDK's reads, and sends requests like the latest
 * that succeeded. So the SDK alone chooses endpoints and renews credentials. It declines every
 * request if those go through a proxy, or to S3 Express, whose sessions only the SDK knows.
 */
final class S3Ranges implements ExecutionInterceptor {
  /** So often a read is left to the SDK, which renews keys a minute or more before they expire. */
  static final Duration RENEW_EVERY = Duration.ofSeconds(10);

  /** After a refusal, the SDK has all reads for so long. Only it backs off. */
  static final Duration REST = Duration.ofSeconds(1);

  private static final int MAX_SIGNATURES = 4_096;

  private static final Pattern REGION = Pattern.compile("/\\d{8}/([^/]+)/s3/aws4_request");
  private static final AwsV4HttpSigner SIGNER = AwsV4HttpSigner.create();
  private static final CompletableFuture<byte[]> DECLINED =
      CompletableFuture.failedFuture(new IOException("This read is for the SDK"));

  /**
   * How the SDK has reached the bucket.
   *
   * @param bucket a request whose path lacks only the key
   * @param signed by object. A range is not signed, so one signature serves all of an object's.
   */
  private record Route(
      SdkHttpRequest bucket,
      String region,
      AwsCredentials keys,
      RangeConnections connections,
      Cache<String, SdkHttpRequest> signed) {}

  private final AwsCredentialsProvider credentials;
  private final Clock clock;
  private final boolean proxied = ProxyConfiguration.builder().build().host() != null;
  private final AtomicLong renewAtNanos = new AtomicLong();
  private volatile long restUntilNanos;
  private volatile @Nullable Route route;

  S3Ranges(AwsCredentialsProvider credentials, Clock clock) {
    this.credentials = credentials;
    this.clock = clock;
    restUntilNanos = clock.nanos();
  }

  @Override
  public void afterExecution(Context.AfterExecution context, ExecutionAttributes attributes) {
    if (context.request() instanceof GetObjectRequest get && !proxied) {
      try {
        learn(context.httpRequest(), SdkHttpUtils.urlEncodeIgnoreSlashes(get.key()));
      } catch (UnknownHostException | NoSuchAlgorithmException | SdkException _) {
        // The SDK's next read meets the same failure, and reports it.
      }
    }
  }

  private void learn(SdkHttpRequest sent, String key)
      throws UnknownHostException, NoSuchAlgorithmException {
    Matcher region = REGION.matcher(sent.firstMatchingHeader("Authorization").orElse(""));
    String path = sent.encodedPath();
    if (!region.find() || !path.endsWith(key)) {
      return;
    }
    SdkHttpRequest bucket =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.GET)
            .protocol(sent.protocol())
            .host(sent.host())
            .port(sent.port())
            .encodedPath(path.substring(0, path.length() - key.length()))
            .putHeader("User-Agent", sent.matchingHeaders("User-Agent"))
            .build();
    follow(
        bucket,
        region.group(1),
        credentials.resolveCredentials(),
        List.of(InetAddress.getAllByName(sent.host())));
  }

  private synchronized void follow(
      SdkHttpRequest bucket, String region, AwsCredentials keys, List<InetAddress> addresses)
      throws NoSuchAlgorithmException {
    Route last = route;
    RangeConnections connections =
        last != null && last.bucket.getUri().equals(bucket.getUri())
            ? last.connections
            : new RangeConnections(bucket.host(), bucket.port(), tlsOf(bucket));
    connections.connectTo(addresses);
    renewAtNanos.set(clock.nanos() + RENEW_EVERY.toNanos());
    route =
        new Route(
            bucket,
            region,
            keys,
            connections,
            Caffeine.newBuilder()
                .maximumSize(MAX_SIGNATURES)
                .expireAfterWrite(RENEW_EVERY)
                .executor(Runnable::run)
                .build());
  }

  /** It trusts what the SDK trusts: the JVM's default store of certificates. */
  private static @Nullable SSLContext tlsOf(SdkHttpRequest bucket) throws NoSuchAlgorithmException {
    return bucket.protocol().equals("https") ? SSLContext.getDefault() : null;
  }

  /** Fails unless the server sends just that range within the limit. */
  CompletableFuture<byte[]> tryRead(String key, long offset, int length, Duration limit) {
    Route known = route;
    long now = clock.nanos();
    if (known == null || length == 0 || now - restUntilNanos < 0 || takeRenewal(now)) {
      return DECLINED;
    }
    SdkHttpRequest signed = known.signed.get(key, _ -> sign(known, key));
    HttpRequest request =
        new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, signed.encodedPath());
    signed.forEachHeader(request.headers()::set);
    request.headers().set(HttpHeaderNames.RANGE, "bytes=" + offset + "-" + (offset + length - 1));
    return known.connections.send(
        request, length, limit, () -> restUntilNanos = clock.nanos() + REST.toNanos());
  }

  private boolean takeRenewal(long now) {
    long due = renewAtNanos.get();
    return now - due >= 0 && renewAtNanos.compareAndSet(due, now + RENEW_EVERY.toNanos());
  }

  private static SdkHttpRequest sign(Route route, String key) {
    String path = route.bucket.encodedPath() + SdkHttpUtils.urlEncodeIgnoreSlashes(key);
    return SIGNER
        .sign(signing ->
            signing
                .identity(route.keys)
                .request(route.bucket.copy(bucket -> bucket.encodedPath(path)))
                .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                .putProperty(AwsV4HttpSigner.REGION_NAME, route.region)
                .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false))
        .request();
  }
}
