package dev.tidemark.home.consensus.member;

import dev.tidemark.core.config.Role;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.home.consensus.MemberStatus.MemberStatusRequest;
import dev.tidemark.home.consensus.MemberStatus.MemberStatusResponse;
import dev.tidemark.home.consensus.RaftTimeouts;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Polls the status of each log node, and measures its round trip. Unlike a {@code StatusRound}, no answer waits for that of another
 * node, or for the disk. Confined to its loop.
 */
final class PeerPoller {
    /** In election timeouts. */
    private static final int MAX_ANSWER_AGE_FACTOR = 5;

    /** {@code roundTripNanos} excludes the distance between the regions, which is no fault of either node. */
    private record Answer(MemberStatusResponse response, long sentNanos, long roundTripNanos) {}

    private final RoleContext context;
    private final EventLoop loop;
    private final Duration maxAnswerAge;
    private final RaftTimeouts timeouts;
    private final Set<String> pendingNodes = new HashSet<>();
    private final Map<String, Answer> answersByNode = new HashMap<>();
    private volatile long majorityRoundTripNanos;

    PeerPoller(RoleContext context, EventLoop loop, Duration electionTimeout, RaftTimeouts timeouts) {
        this.timeouts = timeouts;
        this.context = context;
        this.loop = loop;
        maxAnswerAge = electionTimeout.multipliedBy(MAX_ANSWER_AGE_FACTOR);
    }

    void pollNodes() {
        List<String> logNodes = context.getTopology().listLogNodes();
        answersByNode.keySet().retainAll(logNodes);
        timeouts.retainNodes(logNodes);
        answersByNode.values().removeIf(answer -> loop.getNanoTime() - answer.sentNanos() > maxAnswerAge.toNanos());
        // A request to this node itself waits in the same local queues, which are no part of the network.
        Answer ownAnswer = answersByNode.get(context.node().name());
        majorityRoundTripNanos = answersByNode.values().stream()
                .mapToLong(answer ->
                        ownAnswer == null ? 0 : Math.max(0, answer.roundTripNanos() - ownAnswer.roundTripNanos()))
                .sorted()
                .skip(logNodes.size() / 2)
                .findFirst()
                .orElse(0);
        for (String node : logNodes) {
            if (pendingNodes.add(node)) {
                sendRequest(node);
            }
        }
    }

    /** Returns 0 while no majority answers. Thread-safe. */
    long getMajorityRoundTripNanos() {
        return majorityRoundTripNanos;
    }

    Map<String, MemberStatusResponse> collectResponses() {
        return answersByNode.entrySet().stream()
                .filter(entry -> entry.getKey().equals(context.node().name())
                        || context.endpoint().isResponsive(entry.getKey()))
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().response()));
    }

    private void sendRequest(String node) {
        long sentNanos = loop.getNanoTime();
        var _ = context.endpoint()
                .call(new Address(node, Role.LOG), Lane.CONTROL, new MemberStatusRequest(Map.of()), maxAnswerAge)
                .whenCompleteAsync(
                        (response, _) -> {
                            pendingNodes.remove(node);
                            if (response == null) {
                                answersByNode.remove(node);
                            } else {
                                recordAnswer(node, response, sentNanos);
                            }
                        },
                        loop);
    }

    private void recordAnswer(String node, MemberStatusResponse response, long sentNanos) {
        long roundTripNanos = loop.getNanoTime() - sentNanos;
        if (!context.isInRegion(node)) {
            timeouts.addSample(node, roundTripNanos, loop.getNanoTime());
        }
        answersByNode.put(
                node,
                new Answer(
                        response,
                        sentNanos,
                        roundTripNanos - timeouts.getRoundTrip(node).toNanos()));
    }
}
