package dev.tidemark.channel.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.SimulatedChannel;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.LogMembership;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.protocol.home.CommitPosition;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoutingHomeClientTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final SimulatedChannel channel = new SimulatedChannel(1, Map.of(), 1, "eu", "asia");
    private final HomeClient client =
            new RoutingHomeClient(channel.network.startRole("eu-index", Role.INDEX, Settings.DEFAULTS));
    private final List<String> executions = new ArrayList<>();
    private String leader = "home-3";
    private int declineCount;

    RoutingHomeClientTest() {
        for (String node : channel.topology.listLogNodes()) {
            RoleContext context = channel.network.startRole(node, Role.LOG, Settings.DEFAULTS);
            context.endpoint().onRequest(CommitProbe.class, context.loop(), (_, _) -> {
                if (!node.equals(leader)) {
                    declineCount++;
                    throw new ApiException(HomeClient.NOT_LEADER_STATUS, "not_leader", leader);
                }
                executions.add(node);
                return CompletableFuture.completedFuture(new CommitPosition(1, History.EMPTY));
            });
        }
    }

    @Test
    void followsTheHintAndRemembersTheLeader() {
        assertThat(runUntilDone(callLeader(false), 300)).isCompleted();
        assertThat(runUntilDone(callLeader(false), 150)).isCompleted();
        assertThat(executions).containsExactly("home-3", "home-3");
    }

    @Test
    void waitsForAnElection() {
        channel.network.getProcess("home-3").kill();
        CompletableFuture<?> write = callLeader(false);
        assertThat(runUntilDone(write, 1000)).isNotDone();
        leader = "home-2";
        assertThat(runUntilDone(write, 500)).isCompleted();
        assertThat(executions).containsExactly("home-2");
    }

    @Test
    void waitsForAnElectionAmongHalfOfTheLogNodesDuringAReplacement() {
        SimulatedChannel distributed =
                new SimulatedChannel(1, Map.of(), List.of("home", "home", "home", "us", "us", "asia"), 1, "eu");
        for (String node : List.of("us-4", "us-5", "asia-6")) {
            RoleContext context = distributed.network.startRole(node, Role.LOG, Settings.DEFAULTS);
            context.endpoint().onRequest(CommitProbe.class, context.loop(), (_, _) -> {
                throw new ApiException(HomeClient.NOT_LEADER_STATUS, "not_leader", "");
            });
        }
        List.of("home-1", "home-2", "home-3")
                .forEach(node -> distributed.network.getProcess(node).kill());
        RoleContext context = distributed.network.startRole("eu-index", Role.INDEX, Settings.DEFAULTS);
        Topology topology = distributed.topology.withLogMembership(LogMembership.DEFAULT.withReplacedNode("home-1"));
        context.membership().observeCatalog(Catalog.create(1, History.EMPTY, topology, List.of(), Settings.DEFAULTS));

        CompletableFuture<?> write =
                new RoutingHomeClient(context).callLeader(Lane.REQUEST, new CommitProbe(), false, TIMEOUT);
        distributed.simulation.runFor(Duration.ofSeconds(8));

        assertThat(write).isNotDone();
    }

    @Test
    void sendsNothingAfterARevocationDuringAnElection() {
        leader = "";
        AtomicBoolean revoked = new AtomicBoolean();
        ApiException refusal = new ApiException(401, "security_exception", "unknown API key");
        CompletableFuture<?> write = client.callLeader(Lane.REQUEST, new CommitProbe(), false, TIMEOUT, () -> {
            if (revoked.get()) {
                throw refusal;
            }
        });
        assertThat(runUntilDone(write, 1000)).isNotDone();
        revoked.set(true);
        runUntilDone(write, 500);
        leader = "home-2";

        assertThat(runUntilDone(write, 500).exceptionNow()).isSameAs(refusal);
        assertThat(executions).isEmpty();
    }

    @Test
    void holdsBackTheWaitingWritesDuringAnElection() {
        leader = "";
        CompletableFuture<?> writes = CompletableFuture.allOf(
                Stream.generate(() -> callLeader(false)).limit(1000).toArray(CompletableFuture<?>[]::new));
        assertThat(runUntilDone(writes, 2000)).isNotDone();
        assertThat(declineCount).isBetween(1000, 1200);

        leader = "home-2";
        assertThat(runUntilDone(writes, 600)).isCompleted();
        assertThat(executions).hasSize(1000).containsOnly("home-2");
    }

    @Test
    void resendsOnlyAnIdempotentRequestWhenTheLeaderPauses() {
        runUntilDone(callLeader(true), 300);
        executions.clear();
        CompletableFuture<?> write = callLeader(false);
        CompletableFuture<?> probe = callLeader(true);
        channel.network.getProcess("home-3").pause();
        leader = "home-1";

        assertThat(runUntilDone(probe, 400)).isCompleted();
        assertThat(runUntilDone(write, 1500).exceptionNow())
                .isInstanceOfSatisfying(
                        ApiException.class,
                        error -> assertThat(error.getStatus()).isEqualTo(503));
        assertThat(executions).containsExactly("home-1");
    }

    @Test
    void usesTheRouteOnlyWhileNoLogNodeIsResponsive() {
        channel.cutLinks("eu", "home");
        assertThat(runUntilDone(callLeader(false), 3500)).isCompletedExceptionally();
        client.setRouteToHome(List.of("asia-1"));
        assertThat(runUntilDone(callLeader(false), 600)).isCompleted();
        channel.healLinks();
        assertThat(runUntilDone(callLeader(false), 150)).isCompleted();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void abandonsARoutedCallWhoseLeaderHasFailed(boolean killed) {
        channel.cutLinks("eu", "home");
        client.setRouteToHome(List.of("asia-1"));
        assertThat(runUntilDone(callLeader(true), 1000)).isCompleted();
        channel.network.getProcess("home-3").pause();
        CompletableFuture<?> write = callLeader(false);
        CompletableFuture<?> probe = callLeader(true);
        runUntilDone(probe, 300);
        if (killed) {
            channel.network.getProcess("home-3").kill();
        }
        leader = "home-1";

        assertThat(runUntilDone(probe, 3000)).isCompleted();
        assertThat(write).isCompletedExceptionally();
    }

    /** The route has two hops, so its round trip is four times {@code hopDelayMs}. */
    @ParameterizedTest
    @ValueSource(ints = {600, 1000})
    void adaptsToARouteThatIsSlowerThanTheProbeTimeout(int hopDelayMs) {
        channel.cutLinks("eu", "home");
        client.setRouteToHome(List.of("asia-1"));
        assertThat(runUntilDone(callLeader(true), 1000)).isCompleted();
        channel.network.setWanDelay(Duration.ofMillis(hopDelayMs));

        CompletableFuture<?> first = client.callLeader(Lane.CONTROL, new CommitProbe(), true, Duration.ofSeconds(15));
        assertThat(runUntilDone(first, 15_000)).isCompleted();
        for (int writeCount = 0; writeCount < 10; writeCount++) {
            assertThat(runUntilDone(callLeader(false), 4L * hopDelayMs + 100)).isCompleted();
        }
    }

    @Test
    void keepsARoutedLeaderAfterAShortTimeoutOnlyIfItStillAnswers() {
        channel.cutLinks("eu", "home");
        client.setRouteToHome(List.of("asia-1"));
        assertThat(runUntilDone(callLeader(true), 1000)).isCompleted();
        declineCount = 0;

        timeOutCall();
        assertThat(runUntilDone(callLeader(false), 1000)).isCompleted();
        assertThat(declineCount).isZero();

        channel.network.getProcess("home-3").pause();
        leader = "home-1";
        timeOutCall();
        assertThat(runUntilDone(callLeader(false), 1000)).isCompleted();
    }

    private void timeOutCall() {
        CompletableFuture<?> call = client.callLeader(Lane.CONTROL, new CommitProbe(), true, Duration.ofMillis(20));
        channel.simulation.runFor(Duration.ofSeconds(2));
        assertThat(call).isCompletedExceptionally();
    }

    @Test
    void reachesTheLeaderThroughAFollower() {
        channel.network.setPartition((from, to) -> List.of(from, to).containsAll(List.of("eu-index", "home-3")));

        assertThat(runUntilDone(callLeader(false), 1000)).isCompleted();
        assertThat(runUntilDone(callLeader(false), 150)).isCompleted();
    }

    @Test
    void failsAtOnceWhileHomeStaysUnreachable() {
        channel.cutLinks("eu", "home");
        assertThat(runUntilDone(callLeader(false), 3500)).isCompletedExceptionally();
        assertThat(callLeader(false)).isCompletedExceptionally();

        channel.healLinks();
        assertThat(runUntilDone(callLeader(false), 600)).isCompleted();
        channel.cutLinks("eu", "home");
        assertThat(runUntilDone(callLeader(false), 2500)).isNotDone();
    }

    private CompletableFuture<?> callLeader(boolean idempotent) {
        return client.callLeader(Lane.CONTROL, new CommitProbe(), idempotent, TIMEOUT);
    }

    private CompletableFuture<?> runUntilDone(CompletableFuture<?> call, long timeoutMs) {
        channel.simulation.runUntil(call::isDone, Duration.ofMillis(timeoutMs));
        return call;
    }
}
