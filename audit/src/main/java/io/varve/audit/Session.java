package io.varve.audit;

import io.varve.audit.History.Write;
import io.varve.audit.Node.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/** What the clients of one table share. */
final class Session {
  final String table;
  final String path;
  final Events events;
  final Cluster cluster;
  final History history;
  volatile long began;
  volatile boolean loading = true;

  Session(String table, Events events, Cluster cluster, History history) {
    this.table = table;
    path = "/v1/tables/" + table;
    this.history = history;
    this.events = events;
    this.cluster = cluster;
  }

  long eventTime() {
    return Events.START + Tasks.now() - began;
  }

  void create(String what, Object definition) {
    Reply reply = cluster.router().send("PUT", what, definition);
    history.observe(Promise.COVERAGE, reply.status() == 200, "setting up: " + reply);
  }

  /** Makes one attempt at a write, and records it with the outcomes that the API allows. */
  Reply attempt(Node node, String path, Object body, List<String> allowed) {
    long sent = Tasks.now();
    Reply reply = node.send("POST", path, body);
    String what = node + " " + path + (reply.status() == 200 ? "" : " " + reply.body());
    history.writes.add(new Write(what, sent, Tasks.now(), reply.outcome(), allowed));
    return reply;
  }

  /** Sends a write until it has a definite outcome, or for two minutes. */
  Reply write(Supplier<Node> nodes, String path, Object body, String... outcomes) {
    List<String> allowed = new ArrayList<>(List.of(outcomes));
    for (long deadline = Tasks.now() + 120_000; ; Tasks.sleep(100)) {
      Reply reply = attempt(nodes.get(), path, body, List.copyOf(allowed));
      if (!reply.tryAgain() || Tasks.now() > deadline) {
        return reply;
      }
      if (allowed.equals(List.of("200"))) {
        allowed.add("200 duplicate");
      }
    }
  }

  /** A job's record once it has ended, or two minutes after it was asked for. */
  JsonNode job(long id, long asked) {
    JsonNode job;
    do {
      Tasks.sleep(200);
      job = cluster.router().get("/v1/jobs/" + id).json();
    } while (!job.path("state").asString("").matches("succeeded|failed")
        && Tasks.now() < asked + 120_000);
    return job;
  }

  Reply write(String path, Object body, String... outcomes) {
    return write(cluster::router, path, body, outcomes);
  }
}
