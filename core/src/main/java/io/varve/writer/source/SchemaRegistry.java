package io.varve.writer.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.Mappers;
import io.varve.base.VarveException;
import io.varve.input.AvroSchema;
import io.varve.input.ProtobufSchema;
import io.varve.input.WriterSchema;
import io.varve.timeline.StreamSpec;
import io.varve.writer.source.RecordSource.SourceRecord;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * Finds the schemas that a stream's records name, in a registry with Confluent's REST API.
 *
 * <p>What is wrong with one record or one schema rejects those records. What is wrong with the
 * registry is {@code UNAVAILABLE}, so that the stream waits for it.
 */
public final class SchemaRegistry {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_REPLY_BYTES = 8 << 20;
  private static final int MAX_CACHED_SCHEMAS = 256;
  private static final Duration ASK_AGAIN = Duration.ofMillis(200);
  private static final int FEW_MISSES = 3;

  /** Registries count up from 1 or 100,001, and a record's own bytes mostly spell far more. */
  private static final int FIRST_UNLIKELY_ID = 1 << 24;

  /** The registry's own codes for a subject, a version and a schema that it does not have. */
  private static final Set<Integer> NOT_FOUND = Set.of(40401, 40402, 40403);

  /** The statuses of an answer, and of a path that the registry does not have. */
  private static final Set<Integer> NOTHING_HIDDEN = Set.of(200, 404, 405, 501);

  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT).build();

  private final StreamSpec.Registry registry;
  private final String subject;
  private final boolean protobuf;
  private final Duration lag;
  private final Cache<Integer, WriterSchema> schemas =
      Caffeine.newBuilder().maximumSize(MAX_CACHED_SCHEMAS).build();

  /** Ids that the registry has lately lacked, and been waited for. */
  private final Cache<Integer, Boolean> missed =
      Caffeine.newBuilder()
          .maximumSize(MAX_CACHED_SCHEMAS)
          .expireAfterAccess(Duration.ofMinutes(1))
          .build();

  /**
   * A schema that was taken though the topic's subject lacked it, and when it was last asked for.
   */
  private record Guess(long madeAtNanos, long checkedAtNanos) {
    boolean isDue(long nowNanos) {
      return nowNanos - checkedAtNanos > checkedAtNanos - madeAtNanos + ASK_AGAIN.toNanos();
    }
  }

  private final Map<Integer, Guess> guesses = new ConcurrentHashMap<>();

  /** The context in which the topic's subject was found. */
  private volatile @Nullable String home;

  private int highestId;

  SchemaRegistry(StreamSpec.Registry registry, StreamSpec spec, Duration lag) {
    this.registry = registry;
    this.subject = spec.topic() + "-value";
    this.protobuf = spec.format().equals("protobuf");
    this.lag = lag;
  }

  /** What gives old records their schemas. It blocks. JSON needs none. */
  public static UnaryOperator<List<SourceRecord>> resolverFor(StreamSpec spec) {
    return resolverFor(spec, Duration.ZERO);
  }

  /**
   * {@code lag} is how long a node of the registry may lack a schema that another has given out.
   */
  static UnaryOperator<List<SourceRecord>> resolverFor(StreamSpec spec, Duration lag) {
    StreamSpec.Registry registry = spec.registry();
    if (registry == null) {
      return UnaryOperator.identity();
    }
    SchemaRegistry asked = new SchemaRegistry(registry, spec, lag);
    return records -> asked.resolve(records, Clock.SYSTEM.nanos());
  }

  /** The lag counts from a time by which all these records had been produced. */
  List<SourceRecord> resolve(List<SourceRecord> records, long producedByNanos) {
    Map<Integer, UnaryOperator<SourceRecord>> verdicts = new HashMap<>();
    long deadline = producedByNanos + lag.toNanos();
    // Until the registry has served an id, a large one is likely if many records agree on it.
    Set<Integer> common = highestId == 0 ? commonIds(records) : Set.of();
    guesses.keySet().retainAll(schemas.asMap().keySet());
    guesses.forEach(this::checkIfDue);
    return records.stream()
        .map(record ->
            record.problem() != null
                ? record
                : verdicts
                    .computeIfAbsent(
                        WriterSchema.idOf(record.value()), id -> verdict(id, common, deadline))
                    .apply(record))
        .toList();
  }

  /** The node may only have lagged for longer. The pauses between these questions double. */
  private void checkIfDue(int id, Guess guess) {
    if (!guess.isDue(Clock.SYSTEM.nanos())) {
      return;
    }
    guesses.put(id, new Guess(guess.madeAtNanos(), Clock.SYSTEM.nanos()));
    // A stream needs no registry for the schemas that it has, so nothing waits for the outcome.
    var _ =
        CompletableFuture.runAsync(
            () -> schemas.put(id, load(id, true)), Thread::startVirtualThread);
  }

  private UnaryOperator<SourceRecord> verdict(int id, Set<Integer> common, long deadline) {
    if (id < 0) {
      return record -> record.with(null, "it does not start with a zero and a schema's id");
    }
    try {
      WriterSchema schema =
          schemas.get(
              id,
              _ -> await(id, id - highestId < FIRST_UNLIKELY_ID || common.contains(id), deadline));
      return record -> record.with(schema, null);
    } catch (VarveException failure) {
      if (failure.code() != ErrorCode.BAD_INPUT && failure.code() != ErrorCode.NOT_FOUND) {
        throw failure;
      }
      return record -> record.withoutSchema(id, failure.getMessage());
    }
  }

  /** There are at most {@link #FEW_MISSES}. */
  private static Set<Integer> commonIds(List<SourceRecord> records) {
    Map<Integer, Integer> counts = new HashMap<>();
    records.forEach(record -> counts.merge(WriterSchema.idOf(record.value()), 1, Integer::sum));
    counts.values().removeIf(count -> count * (FEW_MISSES + 1) <= records.size());
    return counts.keySet();
  }

  /**
   * Records without the framing may start with a zero, and then each seems to name another schema.
   * So only likely ids are waited for, and after a few misses only those are asked for.
   */
  private WriterSchema await(int id, boolean likely, long deadline) {
    boolean noisy = missed.asMap().keySet().stream().limit(FEW_MISSES).count() == FEW_MISSES;
    if (noisy && !likely) {
      throw VarveException.badInput(
          "the registry lacks several such ids, so these bytes are probably none. A schema's id must stand before the value, and not in a header");
    }
    boolean patient = likely && missed.getIfPresent(id) == null;
    while (true) {
      boolean last = !patient || Clock.SYSTEM.nanos() - deadline >= 0;
      try {
        WriterSchema schema = load(id, last);
        missed.invalidate(id);
        highestId = Math.max(highestId, id);
        return schema;
      } catch (VarveException failure) {
        if (failure.code() != ErrorCode.NOT_FOUND) {
          throw failure;
        }
        if (last) {
          missed.put(id, true);
          throw failure;
        }
        LockSupport.parkNanos(ASK_AGAIN.toNanos());
      }
    }
  }

  /**
   * Each context of a registry has its own ids, and the subject says which is meant. If the subject
   * lacks the id, Confluent's registry looks in the default context, as this does for others. That
   * is right where subjects are not named after topics, and wrong on a node that lags.
   *
   * @param last whether the lag has been waited out
   */
  private JsonNode byId(int id, boolean last) {
    String path = "/schemas/ids/" + id;
    JsonNode found;
    String owner;
    try {
      found = get(path + "?subject=" + encoded(subject));
      owner = ownerOf(id, found);
    } catch (VarveException failure) {
      if (failure.code() != ErrorCode.NOT_FOUND) {
        throw failure;
      }
      found = get(path);
      owner = found.path("subject").asString("");
    }
    String context = contextOf(owner);
    if (owner.equals(context + subject)) {
      home = context;
    } else if (home == null && last && mayBeHome(context)) {
      guesses.putIfAbsent(id, new Guess(Clock.SYSTEM.nanos(), Clock.SYSTEM.nanos()));
    } else if (!context.equals(home)) {
      throw new VarveException(
          ErrorCode.NOT_FOUND,
          "the registry has it only outside the context of subject " + subject);
    }
    return found;
  }

  /**
   * For a schema that was asked for under the topic's subject. It is empty if that is not known.
   */
  private String ownerOf(int id, JsonNode found) {
    if (found.hasNonNull("subject")) {
      return subjectOf(id, found);
    }
    Optional<List<String>> contexts = contexts();
    int listed = contexts.map(List::size).orElse(0);
    String known = home;
    if (listed > 1 || (known != null && !known.isEmpty())) {
      return subjectOf(id, found);
    }
    if (listed == 1) {
      return subject;
    }
    String owner = subjectIfShown(id, found);
    return contexts.isPresent() && contextOf(owner).isEmpty() ? subject : owner;
  }

  /** Whatever hides a registry's contexts may hide its subjects too. */
  private String subjectIfShown(int id, JsonNode found) {
    try {
      return subjectOf(id, found);
    } catch (VarveException _) {
      return "";
    }
  }

  /** It is not if only other contexts have the topic's subject, unless the URL names a context. */
  private boolean mayBeHome(String context) {
    if (registry.url().contains("/contexts/")) {
      return true;
    }
    return contexts().orElse(List.of()).stream()
            .filter(other -> !other.equals(context))
            .noneMatch(this::hasSubject)
        || hasSubject(context);
  }

  private boolean hasSubject(String context) {
    return !listIn(send("/subjects/%s/versions?deleted=true".formatted(encoded(context + subject))))
        .isEmpty();
  }

  /**
   * The list is empty if the registry does not know the path, and absent if it will not tell. It,
   * or a proxy before it, may also hang up on a path that it does not know.
   */
  private Optional<List<String>> contexts() {
    HttpResponse<byte[]> reply;
    try {
      reply = send("/contexts");
    } catch (VarveException failure) {
      if (home != null) {
        throw failure;
      }
      return Optional.empty();
    }
    List<JsonNode> names = listIn(reply);
    if (!NOTHING_HIDDEN.contains(reply.statusCode())) {
      return Optional.empty();
    }
    return Optional.of(
        names.stream()
            .map(name -> name.asString("."))
            .map(name -> name.equals(".") ? "" : ":" + name + ":")
            .toList());
  }

  /** It is empty if the registry has no such list, or does not show it. */
  private List<JsonNode> listIn(HttpResponse<byte[]> reply) {
    if (reply.statusCode() > HttpURLConnection.HTTP_NOT_IMPLEMENTED) {
      throw unusable(reply.uri().getPath(), reply);
    }
    JsonNode list = bodyOf(reply);
    return list.isArray() ? list.valueStream().toList() : List.of();
  }

  private static String encoded(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  /** The start of a subject's name that says its context, such as {@code :.eu:}, or nothing. */
  static String contextOf(String subject) {
    return subject.startsWith(":.") ? subject.substring(0, subject.indexOf(':', 1) + 1) : "";
  }

  /** Older registries name a schema's subject only when asked for its versions, or not at all. */
  private String subjectOf(int id, JsonNode schema) {
    if (schema.hasNonNull("subject")) {
      return schema.path("subject").asString("");
    }
    String path =
        "/schemas/ids/%d/versions?subject=%s&deleted=true".formatted(id, encoded(subject));
    HttpResponse<byte[]> reply = send(path);
    // The id was found without the subject, or the registry is too old to have contexts.
    if (reply.statusCode() == 404) {
      return "";
    }
    JsonNode versions = bodyOf(reply);
    // A registry that ignores what follows the id has no contexts either.
    if (versions.equals(schema)) {
      return "";
    }
    if (reply.statusCode() != 200 || !versions.isArray()) {
      throw unusable(path, reply);
    }
    List<String> owners =
        versions.valueStream().map(each -> each.path("subject").asString("")).toList();
    return owners.stream()
        .filter(owner -> owner.equals(contextOf(owner) + subject))
        .findFirst()
        .orElse(owners.isEmpty() ? "" : owners.getFirst());
  }

  private WriterSchema load(int id, boolean last) {
    JsonNode found = byId(id, last);
    String type = found.path("schemaType").asString("AVRO");
    if (!type.equals(protobuf ? "PROTOBUF" : "AVRO")) {
      throw VarveException.badInput("its type is " + type + ", which is not the stream's format");
    }
    Map<String, String> referred =
        found.path("references").isEmpty()
            ? Map.of()
            : new SchemaReferences(this::version, protobuf)
                .of(found, contextOf(subjectOf(id, found)));
    String text = found.path("schema").asString();
    if (!protobuf) {
      return new AvroSchema(text, referred.values().stream().distinct().toList());
    }
    SequencedMap<String, byte[]> imports = new LinkedHashMap<>();
    referred.forEach((name, each) -> imports.put(name, descriptor(each)));
    return new ProtobufSchema(descriptor(text), imports);
  }

  /** Records outlive the soft deletion of their schemas, and of what those refer to. */
  private JsonNode version(SchemaReferences.Reference wanted) {
    return get(
        "/subjects/%s/versions/%d?deleted=true"
            .formatted(encoded(wanted.subject()), wanted.version()));
  }

  private byte[] descriptor(String serialized) {
    try {
      return Base64.getDecoder().decode(serialized);
    } catch (IllegalArgumentException _) {
      throw unavailable("it does not serve Protobuf schemas with format=serialized.");
    }
  }

  private JsonNode get(String path) {
    HttpResponse<byte[]> reply = send(path);
    JsonNode body = bodyOf(reply);
    if (reply.statusCode() == 200 && body.path("schema").isString()) {
      return body;
    }
    if (reply.statusCode() == 404 && NOT_FOUND.contains(body.path("error_code").asInt(0))) {
      throw new VarveException(ErrorCode.NOT_FOUND, "the registry has no " + path);
    }
    throw unusable(path, reply);
  }

  private static JsonNode bodyOf(HttpResponse<byte[]> reply) {
    try {
      return Mappers.JSON.readTree(reply.body());
    } catch (JacksonException _) {
      return Mappers.JSON.createObjectNode();
    }
  }

  private VarveException unusable(String path, HttpResponse<byte[]> reply) {
    return unavailable(
        reply.statusCode() == 401 || reply.statusCode() == 403
            ? "it refuses the stream's username and password."
            : "it answered %s with status %d and no schema.".formatted(path, reply.statusCode()));
  }

  private HttpResponse<byte[]> send(String path) {
    String format = (path.contains("?") ? "&" : "?") + "format=serialized";
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(registry.url() + path + (protobuf ? format : "")))
            .header("Accept", "application/vnd.schemaregistry.v1+json, application/json");
    if (registry.username() != null) {
      byte[] login = (registry.username() + ":" + registry.password()).getBytes(UTF_8);
      request.header("Authorization", "Basic " + Base64.getEncoder().encodeToString(login));
    }
    var reply =
        HTTP.sendAsync(
            request.build(),
            HttpResponse.BodyHandlers.limiting(
                HttpResponse.BodyHandlers.ofByteArray(), MAX_REPLY_BYTES));
    try {
      return reply.copy().orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
    } catch (CompletionException failure) {
      reply.cancel(true);
      throw unavailable(failure.getCause() + ".");
    }
  }

  private VarveException unavailable(String why) {
    return new VarveException(
        ErrorCode.UNAVAILABLE,
        "The schema registry at " + registry.url() + " can't be used: " + why);
  }
}
