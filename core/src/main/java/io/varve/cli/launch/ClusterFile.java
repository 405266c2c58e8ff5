package io.varve.cli.launch;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.VarveException;
import io.varve.cli.node.NodeFile;
import io.varve.cluster.node.NodeConfig;
import io.varve.cluster.node.Role;
import io.varve.cluster.node.Secrets;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code cluster.json}: all that is needed to start any node of a local cluster.
 *
 * @param profile the label of its {@link Profile}, if one has been chosen
 * @param zones among how many each role's nodes are dealt out
 * @param stopped whether the last command was {@code down}, which ends a foreground {@code up}
 */
public record ClusterFile(
    String dir,
    String objects,
    String host,
    int port,
    @Nullable String secrets,
    @Nullable String profile,
    Map<String, String> settings,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer zones,
    boolean stopped,
    List<Member> nodes) {
  private static final int PORTS_PER_NODE = 4;
  private static final int DEFAULT_PORT = 8400;
  private static final int MAX_PORT = 65_535;

  /** Routers come first, so that the first of them gets the cluster's port. */
  private static final List<Role> PORT_ORDER =
      List.of(Role.ROUTER, Role.META, Role.STORE, Role.WORKER, Role.WRITER);

  /** A node. Its pid is that of its latest process, which may have ended, or 0. */
  public record Member(
      String name,
      Role role,
      long pid,
      String http,
      String dataDir,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String zone) {
    public int port() {
      return URI.create(http).getPort();
    }
  }

  /** A new cluster, before {@link #extendedTo} has given it nodes. */
  public static ClusterFile empty(Path dir, ClusterSpec spec) {
    String objects = requireNonNullElse(spec.objects(), dir.resolve("objects").toString());
    return new ClusterFile(
        dir.toString(),
        NodeFile.absolute(objects),
        requireNonNullElse(spec.host(), "127.0.0.1"),
        requireNonNullElse(spec.port(), DEFAULT_PORT),
        null,
        null,
        Map.of(),
        null,
        false,
        List.of());
  }

  public List<Member> nodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  public Member node(String name) {
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .findAny()
        .orElseThrow(
            () -> VarveException.badInput("No node " + name + " is in " + dir + "/cluster.json"));
  }

  /**
   * Adds nodes up to the counts asked for, and takes over new settings, secrets, profile and zones.
   */
  public ClusterFile extendedTo(ClusterSpec spec) {
    String newSecrets =
        spec.secrets() == null ? secrets : NodeFile.absolute(spec.secrets().toString());
    Map<String, String> newSettings = new TreeMap<>(settings);
    newSettings.putAll(spec.settings());
    String scheme =
        newSecrets != null && Secrets.servesHttps(Path.of(newSecrets)) ? "https" : "http";
    List<Member> members = new ArrayList<>();
    for (Member old : nodes) {
      members.add(member(old.name(), old.role(), old.pid(), scheme, old.port()));
    }
    for (Role role : PORT_ORDER) {
      for (int number = nodes(role).size() + 1; number <= wanted(role, spec); number++) {
        int nodePort = port + PORTS_PER_NODE * members.size();
        members.add(member(role.label() + "-" + number, role, 0, scheme, nodePort));
      }
    }
    String newProfile = spec.profile() == null ? profile : spec.profile().label();
    Integer newZones = spec.zones() == null ? zones : spec.zones();
    return new ClusterFile(
        dir,
        objects,
        host,
        port,
        newSecrets,
        newProfile,
        newSettings,
        newZones,
        false,
        newZones == null || newZones == 0 ? members : dealtOut(members, newZones));
  }

  private static List<Member> dealtOut(List<Member> members, int zones) {
    Map<Role, Integer> dealt = new EnumMap<>(Role.class);
    List<Member> zoned = new ArrayList<>();
    for (Member n : members) {
      int turn = dealt.merge(n.role(), 1, Integer::sum) - 1;
      zoned.add(
          new Member(
              n.name(), n.role(), n.pid(), n.http(), n.dataDir(), "zone-" + (turn % zones + 1)));
    }
    return zoned;
  }

  /** The options of {@code spec} that this cluster differs from, since they can't be changed. */
  List<String> differencesFrom(ClusterSpec spec) {
    List<String> kept = new ArrayList<>();
    if (spec.port() != null && spec.port() != port) {
      kept.add("port " + port);
    }
    if (spec.host() != null && !spec.host().equals(host)) {
      kept.add("host " + host);
    }
    if (spec.objects() != null && !NodeFile.absolute(spec.objects()).equals(objects)) {
      kept.add("objects in " + objects);
    }
    spec.counts()
        .forEach((role, count) -> {
          if (nodes(role).size() != count) {
            kept.add(nodes(role).size() + " " + role.label() + " nodes");
          }
        });
    return kept;
  }

  /** What {@code spec} changes that a node reads only when it starts. */
  List<String> changedAtNextStartBy(ClusterSpec spec) {
    List<String> changed = new ArrayList<>();
    spec.settings()
        .forEach((key, value) -> {
          if (!value.equals(settings.get(key))) {
            changed.add(key);
          }
        });
    if (spec.profile() != null && !spec.profile().label().equals(profile)) {
      changed.add("profile");
    }
    if (spec.zones() != null && !spec.zones().equals(requireNonNullElse(zones, 0))) {
      changed.add("zones");
    }
    return changed;
  }

  /** The same cluster after its folder was moved or copied to {@code actual}. */
  ClusterFile movedTo(Path actual) {
    UnaryOperator<String> moved =
        path -> path.startsWith(dir + "/") ? actual + path.substring(dir.length()) : path;
    return new ClusterFile(
        actual.toString(),
        moved.apply(objects),
        host,
        port,
        secrets == null ? null : moved.apply(secrets),
        profile,
        settings,
        zones,
        stopped,
        nodes.stream()
            .map(n ->
                new Member(
                    n.name(), n.role(), n.pid(), n.http(), moved.apply(n.dataDir()), n.zone()))
            .toList());
  }

  public ClusterFile withPid(String name, long pid) {
    List<Member> members = new ArrayList<>(nodes);
    members.replaceAll(n ->
        n.name().equals(name)
            ? new Member(name, n.role(), pid, n.http(), n.dataDir(), n.zone())
            : n);
    return new ClusterFile(
        dir, objects, host, port, secrets, profile, settings, zones, stopped, members);
  }

  ClusterFile asStopped() {
    return new ClusterFile(
        dir, objects, host, port, secrets, profile, settings, zones, true, nodes);
  }

  ClusterFile withProfile(Profile chosen) {
    return new ClusterFile(
        dir, objects, host, port, secrets, chosen.label(), settings, zones, stopped, nodes);
  }

  /** The configuration that a node's process is started with. */
  public NodeFile configOf(Member node) {
    Map<String, String> meta =
        nodes(Role.META).stream().collect(toMap(Member::name, n -> host + ":" + n.port()));
    return new NodeFile(
        node.name(),
        node.role(),
        host,
        node.port(),
        node.dataDir(),
        objects,
        meta,
        secrets,
        settings,
        node.zone());
  }

  private int wanted(Role role, ClusterSpec spec) {
    Integer asked = spec.counts().get(role);
    int least = role == Role.META || role == Role.ROUTER ? 1 : 0;
    if (asked != null && asked < least) {
      throw VarveException.badInput(
          "The number of " + role.label() + " nodes must be at least " + least + ", not " + asked);
    }
    if (nodes.isEmpty()) {
      return requireNonNullElse(asked, defaultCount(role));
    }
    return asked == null || role == Role.META ? nodes(role).size() : asked;
  }

  private static int defaultCount(Role role) {
    return switch (role) {
      case META -> 3;
      case WRITER, STORE -> 2;
      case ROUTER, WORKER -> 1;
    };
  }

  private Member member(String name, Role role, long pid, String scheme, int nodePort) {
    if (nodePort < 1 || nodePort + NodeConfig.RPC_PORT_OFFSET > MAX_PORT) {
      throw VarveException.badInput(
          "Node " + name + " would need port " + nodePort + "; choose another --port");
    }
    String http = scheme + "://" + host + ":" + nodePort;
    return new Member(name, role, pid, http, Path.of(dir, name).toString(), null);
  }
}
