# One key between nodes, tokens for clients

**Problem.** Whoever can reach a node's RPC port can commit to the catalog, so a node must not listen beyond
loopback unprotected. Yet set-up must stay short, or people will look for a switch that turns it off.

**Options.** All reasoned. The cost of TLS between nodes has not been measured.

| Option | Verdict |
| --- | --- |
| A shared secret with a challenge at connect | No cost for each call, but our own cryptography, and it neither hides nor protects what follows. |
| A certificate for each node, from an authority | Lets one node be revoked, but every new machine needs a signing step. |
| One key pair for the cluster, in mutual TLS | Chosen. One command makes it, and a machine needs only a copy of a folder. |

The price is that a stolen key means changing it everywhere. There is no switch for an open cluster
beyond loopback.

**A wrong guess.** We expected Raft to need a port and a TLS set-up of its own for gRPC, and wrote a trust
manager to skip its host-name check. Raft went onto our RPC instead, which covers it with no more code,
and the trust manager was deleted.

**Clients** send random tokens, which are compared in constant time. Hashed passwords would cost
milliseconds for each query, or need a cache. A request is authorized by its head, before any of its body
is held.
