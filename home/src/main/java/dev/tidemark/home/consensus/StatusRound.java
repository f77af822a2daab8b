package dev.tidemark.home.consensus;

import dev.tidemark.core.config.Role;
import dev.tidemark.home.consensus.MemberStatus.Activity;
import dev.tidemark.home.consensus.MemberStatus.MemberStatusRequest;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The answers to one status request to each log node. Every answer was computed after the round began. */
record StatusRound(List<MemberStatus> answers) {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** Completes when each of {@code nodes} has answered, failed or timed out. Stores the incarnation numbers of each answer. */
    static CompletableFuture<StatusRound> pollNodes(
            RoleContext context, MemberIncarnations incarnations, Collection<String> nodes) {
        MemberStatusRequest request = new MemberStatusRequest(incarnations.getNumbers());
        List<CompletableFuture<Optional<MemberStatus>>> calls = nodes.stream()
                .map(node -> context.endpoint()
                        .call(new Address(node, Role.LOG), Lane.CONTROL, request, TIMEOUT)
                        .thenApplyAsync(
                                response -> {
                                    incarnations.raiseNumbers(response.incarnations());
                                    return response.status();
                                },
                                context.loop())
                        .handle((status, _) -> Optional.ofNullable(status)))
                .toList();
        return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> new StatusRound(
                        calls.stream().flatMap(call -> call.join().stream()).toList()));
    }

    Optional<MemberStatus> findAnswer(String node) {
        return answers.stream()
                .filter(answer -> answer.identity().id().node().equals(node))
                .findFirst();
    }

    List<String> listUnresponsiveNodes(List<String> nodes) {
        return nodes.stream().filter(node -> findAnswer(node).isEmpty()).toList();
    }

    /** Returns whether a majority of {@code members} answered as active under the ids in {@code members}. */
    boolean hasActiveMajority(List<MemberId> members) {
        long activeCount = answers.stream()
                .filter(answer -> answer.activity() != Activity.INACTIVE
                        && members.contains(answer.identity().id()))
                .count();
        return 2 * activeCount > members.stream().map(MemberId::node).distinct().count();
    }

    /** Returns a leader that can commit a membership change: no later term is known, and its majority is active. */
    Optional<MemberStatus> findWorkingLeader() {
        return answers.stream()
                .filter(leader -> leader.activity() == Activity.LEADING
                        && hasActiveMajority(leader.members())
                        && answers.stream()
                                .noneMatch(other -> other.sharesGroupWith(leader) && other.term() > leader.term()))
                .findFirst();
    }
}
