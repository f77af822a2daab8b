package dev.tidemark.gateway.verify;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.Json;
import dev.tidemark.protocol.verify.ReplicaVerifyProtocol.ReplicaDiscardRequest;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** One verification of an index, with its optional repair, on a virtual thread. Thread-safe. */
final class VerifyTask {
    private static final Logger LOG = LoggerFactory.getLogger(VerifyTask.class);
    private static final Duration DISCARD_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration RESTORE_TIMEOUT = Duration.ofHours(6);

    private static final int MAX_PASS_COUNT = 5;

    private enum State {
        RUNNING,
        REPAIRING,
        COMPLETED,
        FAILED,
        CANCELLED
    }

    private final RoleContext context;
    private final String indexName;
    private final VerifyPass.Options options;

    /** The first pass, then one for the successors of the replicas that each has retired. */
    private final List<VerifyPass> passes = new CopyOnWriteArrayList<>();

    private final Thread thread;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private volatile State state = State.RUNNING;
    private volatile @Nullable VerifyPass recheck;
    private volatile @Nullable String error;

    VerifyTask(
            RoleContext context,
            String indexName,
            VerifyPass.Options options,
            List<ReplicaTarget> targets,
            boolean repair) {
        this.context = context;
        this.indexName = indexName;
        this.options = options;
        passes.add(new VerifyPass(context, options, targets));
        thread = Thread.ofVirtual().name("verify-" + indexName).unstarted(() -> runTask(repair));
    }

    void start() {
        thread.start();
    }

    void cancel() {
        thread.interrupt();
    }

    CompletableFuture<Void> getCompletion() {
        return completion;
    }

    static Counter registerInconsistencyCounter(RoleContext context) {
        return context.metrics().counter("tidemark.verify.inconsistent.replicas");
    }

    private void runTask(boolean repair) {
        try {
            compareReplicas();
            List<ReplicaTarget> inconsistent = listFindings().stream()
                    .filter(ReplicaFindings::isInconsistent)
                    .map(ReplicaFindings::getTarget)
                    .toList();
            inconsistent.forEach(
                    target -> LOG.error("Index [{}] differs from the home store in {}", indexName, target));
            registerInconsistencyCounter(context).increment(inconsistent.size());
            if (repair && !inconsistent.isEmpty()) {
                repairReplicas(inconsistent);
            }
            state = State.COMPLETED;
        } catch (InterruptedException e) {
            state = State.CANCELLED;
        } catch (ExecutionException | RuntimeException e) {
            error = String.valueOf(Futures.unwrapFailure(e).getMessage());
            LOG.warn("The verification of index [{}] failed", indexName, e);
            state = State.FAILED;
        } finally {
            completion.complete(null);
        }
    }

    private void compareReplicas() throws InterruptedException, ExecutionException {
        while (true) {
            passes.getLast().compareReplicas();
            List<ReplicaTarget> successors = listSuccessors(passes.getLast());
            if (successors.isEmpty()) {
                return;
            }
            if (passes.size() == MAX_PASS_COUNT) {
                throw ApiException.unavailable(
                        "cutovers or moves have replaced replicas in each of " + MAX_PASS_COUNT + " passes");
            }
            passes.add(new VerifyPass(context, options, successors));
        }
    }

    /** Returns the replicas without a result in the regions in which {@code pass} has retired one. */
    private List<ReplicaTarget> listSuccessors(VerifyPass pass) {
        Set<String> regions = pass.getFindings().stream()
                .filter(ReplicaFindings::isRetired)
                .map(replica -> replica.getTarget().region())
                .collect(Collectors.toSet());
        if (regions.isEmpty()) {
            return List.of();
        }
        Set<ReplicaTarget> reported =
                listFindings().stream().map(ReplicaFindings::getTarget).collect(Collectors.toSet());
        return options
                .currentTargets()
                .get()
                .orElseThrow(
                        () -> ApiException.unavailable("home did not return the catalog after a cutover or a move"))
                .stream()
                .filter(target -> regions.contains(target.region()) && !reported.contains(target))
                .toList();
    }

    /** A retired replica is reported only if it has shown a difference. */
    private List<ReplicaFindings> listFindings() {
        return passes.stream()
                .flatMap(pass -> pass.getFindings().stream())
                .filter(replica -> !replica.isRetired() || replica.isInconsistent())
                .toList();
    }

    /** Discards all at once, so that none is restored from another inconsistent one, then verifies them again. */
    private void repairReplicas(List<ReplicaTarget> targets) throws InterruptedException, ExecutionException {
        VerifyPass.Options recheckOptions = new VerifyPass.Options(
                options.indexId(),
                options.minimumSeqNo(),
                options.failureTimeout(),
                RESTORE_TIMEOUT,
                options.currentTargets());
        VerifyPass secondPass = new VerifyPass(context, recheckOptions, targets);
        recheck = secondPass;
        state = State.REPAIRING;
        CompletableFuture.allOf(secondPass.getFindings().stream()
                        .map(this::discardReplica)
                        .toArray(CompletableFuture<?>[]::new))
                .get();
        secondPass.compareReplicas();
    }

    private CompletableFuture<?> discardReplica(ReplicaFindings replica) {
        ReplicaTarget target = replica.getTarget();
        return context.endpoint()
                .call(target.getAddress(), Lane.CONTROL, new ReplicaDiscardRequest(target.shard()), DISCARD_TIMEOUT)
                .exceptionally(failure -> {
                    replica.abortComparison("the repair failed: "
                            + Futures.unwrapFailure(failure).getMessage());
                    return null;
                });
    }

    ObjectNode describeTask() {
        State currentState = state;
        VerifyPass secondPass = recheck;
        ObjectNode json = Json.MAPPER
                .createObjectNode()
                .put("index", indexName)
                .put("state", currentState.name().toLowerCase(Locale.ROOT))
                .put("progress", (secondPass == null ? passes.getLast() : secondPass).getProgress())
                .put("seq_no", options.minimumSeqNo())
                .put(
                        "documents_checked",
                        passes.stream()
                                .mapToLong(VerifyPass::getCheckedCount)
                                .max()
                                .orElseThrow())
                .put(
                        "documents_skipped",
                        passes.stream()
                                .mapToLong(VerifyPass::getSkippedCount)
                                .max()
                                .orElseThrow());
        if (error != null) {
            json.put("error", error);
        }
        boolean clean = currentState == State.COMPLETED;
        ArrayNode replicas = json.arrayNode();
        for (ReplicaFindings replica : listFindings()) {
            ReplicaFindings repaired = secondPass == null ? null : findReplica(secondPass, replica.getTarget());
            replica.writeFindings(replicas.addObject(), repaired);
            clean &= (repaired == null ? replica : repaired).isConsistent();
        }
        return json.put("clean", clean).set("replicas", replicas);
    }

    private static @Nullable ReplicaFindings findReplica(VerifyPass source, ReplicaTarget target) {
        return source.getFindings().stream()
                .filter(replica -> replica.getTarget().equals(target))
                .findFirst()
                .orElse(null);
    }
}
