package dev.tidemark.home.consensus;

import dev.tidemark.core.config.Role;
import dev.tidemark.home.consensus.LeaderConnectivity.Outages;
import dev.tidemark.home.consensus.MemberStatus.Activity;
import dev.tidemark.home.consensus.MemberStatus.MemberStatusRequest;
import dev.tidemark.home.consensus.MemberStatus.MemberStatusResponse;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The answers to one status request to each log node. Every answer was computed after the round began. */
public record StatusRound(List<MemberStatus> answers, Map<String, Outages> outagesByNode, Set<String> blockedNodes) {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** For a node of another region that answers heartbeats. */
    private static final Duration WAN_TIMEOUT = Duration.ofSeconds(2);

    public StatusRound(List<MemberStatus> answers) {
        this(answers, Map.of(), Set.of());
    }

    /** Completes when each of {@code nodes} has answered, failed or timed out. Stores the incarnation numbers of each answer. */
    public static CompletableFuture<StatusRound> pollNodes(
            RoleContext context, MemberIncarnations incarnations, Collection<String> nodes) {
        return pollNodes(
                context, new MemberStatusRequest(incarnations.getNumbers()), incarnations::raiseNumbers, nodes);
    }

    /** Like {@link #pollNodes}, and also tells {@code nodes} that they belong to the group of {@code leader}. */
    public static CompletableFuture<StatusRound> pollAsLeader(
            RoleContext context,
            MemberIncarnations incarnations,
            Collection<String> nodes,
            MemberIdentity leader,
            List<MemberId> members) {
        return pollNodes(
                context,
                new MemberStatusRequest(
                        incarnations.getNumbers(),
                        leader,
                        members.stream().map(MemberId::node).toList()),
                incarnations::raiseNumbers,
                nodes);
    }

    /** Polls the log nodes without exchanging incarnation numbers, and so without using the disk. */
    public static CompletableFuture<StatusRound> pollWithoutIncarnations(RoleContext context) {
        return pollNodes(
                context,
                new MemberStatusRequest(Map.of()),
                _ -> {},
                context.getTopology().listLogNodes());
    }

    private static CompletableFuture<StatusRound> pollNodes(
            RoleContext context,
            MemberStatusRequest request,
            Consumer<Map<String, Long>> incarnationConsumer,
            Collection<String> nodes) {
        List<CompletableFuture<Optional<MemberStatusResponse>>> calls = nodes.stream()
                .map(node -> context.endpoint()
                        .call(
                                new Address(node, Role.LOG),
                                Lane.CONTROL,
                                request,
                                context.isInRegion(node) || !context.endpoint().isResponsive(node)
                                        ? TIMEOUT
                                        : WAN_TIMEOUT)
                        .thenApplyAsync(
                                response -> {
                                    incarnationConsumer.accept(response.incarnations());
                                    return response;
                                },
                                context.loop())
                        .handle((response, _) -> Optional.ofNullable(response)))
                .toList();
        return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> collectResponses(
                        calls.stream().flatMap(call -> call.join().stream()).toList()));
    }

    private static StatusRound collectResponses(List<MemberStatusResponse> responses) {
        Map<String, Outages> outagesByNode = new HashMap<>();
        Set<String> blockedNodes = new HashSet<>();

        for (MemberStatusResponse response : responses) {
            String node = response.status().identity().id().node();
            if (response.stateBlocked()) {
                blockedNodes.add(node);
            }

            outagesByNode.put(node, response.outages());
        }
        return new StatusRound(
                responses.stream().map(MemberStatusResponse::status).toList(), outagesByNode, blockedNodes);
    }

    public Optional<MemberStatus> findAnswer(String node) {
        return answers.stream()
                .filter(answer -> answer.identity().id().node().equals(node))
                .findFirst();
    }

    public List<String> listUnresponsiveNodes(List<String> nodes) {
        return nodes.stream().filter(node -> findAnswer(node).isEmpty()).toList();
    }

    /** Returns whether a majority of {@code members} answered as active under the ids in {@code members}. */
    public boolean hasActiveMajority(List<MemberId> members) {
        return 2L * listActiveNodes(members).size()
                > members.stream().map(MemberId::node).distinct().count();
    }

    /** Returns the nodes that answered as active under the ids in {@code members}. */
    public List<String> listActiveNodes(List<MemberId> members) {
        return answers.stream()
                .filter(answer -> answer.activity() != Activity.INACTIVE
                        && members.contains(answer.identity().id()))
                .map(answer -> answer.identity().id().node())
                .toList();
    }

    /** Returns whether some follower has answered, and the state of each one is blocked. */
    boolean isEveryFollowerBlocked() {
        List<String> followers = answers.stream()
                .filter(answer -> answer.activity() == Activity.FOLLOWING)
                .map(answer -> answer.identity().id().node())
                .toList();
        return !followers.isEmpty() && blockedNodes.containsAll(followers);
    }

    /** Returns the highest term of the nodes in the group of {@code member}, or 0. */
    public long findHighestTerm(MemberIdentity member) {
        return answers.stream()
                .filter(answer -> Objects.equals(answer.identity().group(), member.group()))
                .mapToLong(MemberStatus::term)
                .max()
                .orElse(0);
    }

    /** Returns a leader that can commit a membership change: no later term is known, and its majority is active. */
    public Optional<MemberStatus> findWorkingLeader() {
        return answers.stream()
                .filter(leader -> leader.activity() == Activity.LEADING
                        && hasActiveMajority(leader.members())
                        && answers.stream()
                                .noneMatch(other -> other.sharesGroupWith(leader) && other.term() > leader.term()))
                .findFirst();
    }
}
