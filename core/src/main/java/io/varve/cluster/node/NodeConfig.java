package io.varve.cluster.node;

import io.varve.objects.Lake;
import io.varve.objects.LakeLocations;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one node is and where it finds the rest.
 *
 * @param host the address that it listens on and gives to other nodes
 * @param port its HTTP port. RPC takes the next one.
 * @param objects the location of object storage
 * @param meta each metadata replica's {@code host:port} (its HTTP port), sorted by name
 * @param settings tuning for its role, such as {@code store.cacheBytes}
 * @param zone names the nodes that may all fail together with this one
 */
public record NodeConfig(
    String name,
    Role role,
    String host,
    int port,
    Path dataDir,
    String objects,
    Map<String, String> meta,
    Map<String, String> settings,
    @Nullable String zone) {
  public static final int RPC_PORT_OFFSET = 1;
  public static final int POSTGRES_PORT_OFFSET = 2;

  public NodeConfig {
    meta = Collections.unmodifiableMap(new TreeMap<>(meta));
    settings = Map.copyOf(settings);
  }

  public String httpAddress() {
    return host + ":" + port;
  }

  public String rpcAddress() {
    return shifted(httpAddress(), RPC_PORT_OFFSET);
  }

  public Map<String, String> metaRpcAddresses() {
    Map<String, String> addresses = new TreeMap<>(meta);
    addresses.replaceAll((_, address) -> shifted(address, RPC_PORT_OFFSET));
    return addresses;
  }

  /** A local cluster's folder holds the other nodes' data and the secrets. */
  public Lake lake() {
    Path cluster = dataDir.toAbsolutePath().getParent();
    boolean local = cluster != null && Files.exists(cluster.resolve("cluster.json"));
    return new LakeLocations(
        settings.getOrDefault("lake.locations", ""), objects, List.of(local ? cluster : dataDir));
  }

  public long setting(String key, long fallback) {
    String text = settings.get(key);
    return text == null ? fallback : Settings.number(key, text);
  }

  /** The {@code host:port} that lies {@code offset} ports above an address. */
  public static String shifted(String address, int offset) {
    int port = address.lastIndexOf(':') + 1;
    return address.substring(0, port) + (Integer.parseInt(address.substring(port)) + offset);
  }
}
