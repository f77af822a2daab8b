/*
 * The raise of the cluster version: MemberVersions, VersionGate, RequiredVersionStore and LogEntry.
 *
 * Nodes 0 and 1 are log nodes, and any of them may lead. Each node runs the old or the new build, and can restart with either, on its
 * own disk or on an empty or older one. The leader's knowledge of the builds may be arbitrarily stale, so the raise is enabled
 * whenever a log node runs the new build. A node forwards new data without decoding it, so only the transport tells it the version.
 *
 * Invariants: the old build never holds new data, and no node refuses the old build before the raise is committed.
 *
 * N               the number of nodes
 * RESTARTS        the number of restarts
 * Each of these removes one rule:
 * NO_NOTICE       a sender does not announce its required version before its next frame
 * HANDSHAKE_ONLY  a node compares the peer's build with the required version only when they connect
 * NO_STORE        a restart loses the required version
 * NO_ENTRY_FORMAT the old build can apply the Raft entry of the raise
 * NO_OWNER_FORMAT the old build opens a data directory of the new build
 * REQUIRE_EARLY   the leader requires the version when it proposes the raise
 *
 * Not covered: the required version is stored in the step that raises it. The code stores it on another thread.
 */
#ifndef N
#define N 4
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
#define LOG_NODE_COUNT 2
#define CONNECTED(a, b) connected[(a < b -> a * N + b : b * N + a)]
#define ACCEPTS(node, peer) (!requiresNew[node] || runsNew[peer])

bit runsNew[N], requiresNew[N], holdsNewData[N], connected[N * N];
bit proposed, committed;
byte restartCount, node, peer, i;

inline restartNode(newBuild, keepsDisk) {
  restartCount++;
  runsNew[node] = newBuild;
  holdsNewData[node] = holdsNewData[node] && keepsDisk;
#ifdef NO_STORE
  requiresNew[node] = 0;
#else
  requiresNew[node] = requiresNew[node] && keepsDisk;
#endif
  for (i : 0 .. N - 1) { CONNECTED(node, i) = 0 }
}

inline sendFrame() {
#ifndef NO_NOTICE
  requiresNew[peer] = requiresNew[peer] || (requiresNew[node] && runsNew[peer]);
#endif
  holdsNewData[peer] = holdsNewData[peer] || holdsNewData[node]
}

init {
  atomic {
    for (i : 0 .. N - 1) { if :: runsNew[i] = 1 :: skip fi }
  }
  do
  :: atomic {
      select (node : 0 .. N - 1);
      select (peer : 0 .. N - 1);
      if
      :: node < LOG_NODE_COUNT && runsNew[node] && !proposed ->
        proposed = 1;
#ifdef REQUIRE_EARLY
        requiresNew[node] = 1
#endif
      :: proposed && !committed -> proposed = 0 /* a later leader lacks the entry */
      :: proposed -> committed = 1
      /* Raft has its own connections, which pass no gate. The old build halts at the entry's format version. */
      :: committed && node < LOG_NODE_COUNT && runsNew[node] -> requiresNew[node] = 1; holdsNewData[node] = 1
#ifdef NO_ENTRY_FORMAT
      :: committed && node < LOG_NODE_COUNT && !runsNew[node] -> holdsNewData[node] = 1
#endif
      :: node != peer && ACCEPTS(node, peer) && ACCEPTS(peer, node) -> CONNECTED(node, peer) = 1
#ifdef HANDSHAKE_ONLY
      :: CONNECTED(node, peer) -> sendFrame()
#else
      :: CONNECTED(node, peer) && ACCEPTS(node, peer) -> sendFrame()
#endif
      :: restartCount < RESTARTS -> restartNode(1, 1)
      :: restartCount < RESTARTS -> restartNode(1, 0)
      :: restartCount < RESTARTS -> restartNode(0, 0)
#ifdef NO_OWNER_FORMAT
      :: restartCount < RESTARTS -> restartNode(0, 1)
#endif
      :: else
      fi;
      for (i : 0 .. N - 1) {
        assert(runsNew[i] || !holdsNewData[i]);
        assert(committed || !requiresNew[i])
      }
      node = 0;
      peer = 0
    }
  od
}
