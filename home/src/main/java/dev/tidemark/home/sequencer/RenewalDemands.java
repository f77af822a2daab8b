package dev.tidemark.home.sequencer;

import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.protocol.home.WriteLease;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Tells senders which of their requests wait for a renewal, by answering their long polls. A lost demand only costs time, because senders
 * also renew periodically. Confined to the event loop.
 */
final class RenewalDemands {
    private record Poll(CompletableFuture<List<Long>> response, EventLoop.Timer timer) {}

    /** At most one of the two is not empty. */
    private record Sender(Deque<Poll> polls, Set<PendingRequest> waitingRequests) {}

    private final EventLoop loop;
    private final Map<Long, Sender> sendersById = new LinkedHashMap<>();

    RenewalDemands(EventLoop loop) {
        this.loop = loop;
    }

    /** Returns the numbers of that sender's requests once any needs a renewal, or none after {@link WriteLease.Renewal#MAX_POLL_DURATION}. */
    CompletableFuture<List<Long>> awaitDemand(long senderId) {
        CompletableFuture<List<Long>> response = new CompletableFuture<>();
        // Polls are answered in order, so the one that times out is the first.
        EventLoop.Timer timer = loop.schedule(WriteLease.Renewal.MAX_POLL_DURATION, () -> answerFirstPoll(senderId));
        Sender sender = getSender(senderId);
        sender.polls().addLast(new Poll(response, timer));
        if (!sender.waitingRequests().isEmpty()) {
            answerFirstPoll(senderId);
        }
        return response;
    }

    void addDemand(PendingRequest request) {
        long senderId = request.getId().getMostSignificantBits();
        Sender sender = getSender(senderId);
        sender.waitingRequests().add(request);
        if (!sender.polls().isEmpty()) {
            answerFirstPoll(senderId);
        }
    }

    void removeDemand(PendingRequest request) {
        sendersById.computeIfPresent(request.getId().getMostSignificantBits(), (_, sender) -> {
            sender.waitingRequests().remove(request);
            return sender.polls().isEmpty() && sender.waitingRequests().isEmpty() ? null : sender;
        });
    }

    /** Fails the polls, so that their senders look for the next leader. */
    void failPolls() {
        for (Sender sender : sendersById.values()) {
            for (Poll poll : sender.polls()) {
                poll.timer().cancel();
                poll.response().completeExceptionally(Proposer.createNotLeaderFailure(""));
            }
        }
        sendersById.clear();
    }

    private Sender getSender(long senderId) {
        return sendersById.computeIfAbsent(senderId, _ -> new Sender(new ArrayDeque<>(), new LinkedHashSet<>()));
    }

    private void answerFirstPoll(long senderId) {
        Sender sender = getSender(senderId);
        Poll poll = sender.polls().removeFirst();
        List<Long> requestNumbers = sender.waitingRequests().stream()
                .map(request -> request.getId().getLeastSignificantBits())
                .toList();
        sender.waitingRequests().clear();
        if (sender.polls().isEmpty()) {
            sendersById.remove(senderId);
        }
        poll.timer().cancel();
        poll.response().complete(requestNumbers);
    }
}
