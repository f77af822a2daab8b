/*
 * One write that a gateway resends across leaders (WriteSender, WriteDeduplicator, CommittedReceipts).
 *
 * The gateway addresses each transmission to one committed epoch, and lists the epochs of its unconfirmed ones. It may
 * abandon a transmission at any time, which can still arrive later, at any leader. A deposed leader keeps running, but
 * commits nothing. A new leader commits or discards the records that its predecessor had sequenced. A leader can lose
 * its receipts, and knows if it has. The write may be refused at any evaluation: after a commit, like a version
 * conflict, or at once, like an overload.
 *
 * Checked: the write is committed at most once; exactly once if it was reported as saved; never if it was reported as
 * refused; and it is not sequenced after the gateway's timeout has ended.
 *
 * With LEASES (LeaseIssuer, LeaseRules), the gateway may stop vouching for the write: it dies, its client disconnects, or its
 * key is revoked. Another request may delete the document at any time; an overwrite has the same rule. Also checked: the write is not sequenced after a delete
 * that followed that moment, nor a lease's duration after it. The write's request may first delete the document itself.
 * The gateway may still transmit an abandoned write, with a lease whose position precedes the request's arrival.
 *
 * With CONTENTION (WriteTimeline, LeaseReservations), one transmission to one leader competes with WRITERS other requests for its
 * document. They arrive and are sequenced at any time, in any order, with a record or as a no-op. Checked instead: the write replaces none that arrived after its
 * abandonment, and it waits for at most two renewals unless its reservation expires. The gateway learns the leader's time from a demand
 * (RenewalDemands), which can arrive before the gateway has read the close of the connection. The model assumes that it has read the close before a periodic renewal.
 *
 * Parameters: EPOCHS leaders; SENDS transmissions. The model assumes that a deadline on the leader's clock passes no
 * later than the gateway's timeout ends.
 *
 * Each flag removes one rule:
 *   NO_EPOCH_CHECK     a leader executes a transmission that is addressed to another epoch
 *   NO_RECEIPTS        a leader ignores the committed receipts
 *   NO_COVERAGE_CHECK  a lost receipt counts as no receipt
 *   NO_HISTORY_CHECK   a leader answers although an unconfirmed transmission went to a later epoch
 *   NO_RUNNING_TABLE   a resent request does not join its running transmission
 *   NO_RESENT_TABLE    a leader forgets its answer to a resent request before the deadline
 *   QUEUE_EXPIRED      a first transmission that arrives after its deadline runs, so that a resent one can join it
 *   NO_DEADLINE        a leader sequences a write after its deadline
 *   NO_LEASE_POSITION  a leader lets a valid lease recreate a document whose delete the gateway has not seen
 *   NO_LEASE_DEADLINE  a lease lasts from its arrival, so a delayed one is valid
 *   LEASE_AFTER_CLOSE  the transmission of an abandoned write has the gateway's newest position
 *   NO_DELETE_HISTORY  a request forgets the other request's tombstone once its own delete has replaced it
 *   ONE_WAIT           a request that has waited for one write replaces the later ones
 *   NO_ARRIVAL_HISTORY a write hides the later arrival of the write before it
 *   NO_NO_OP_HISTORY   a no-op leaves no trace
 *   NO_SOCKET_POLL     a gateway answers a demand without polling the connection
 *   NO_RESERVATION     a request that is overtaken again only waits again
 */
#ifndef WRITERS
#define WRITERS 3
#endif
#ifndef EPOCHS
#define EPOCHS 3
#endif
#ifndef SENDS
#define SENDS 3
#endif

mtype = { NONE, QUEUED, SEQUENCED, REFUSING, SAVED, REFUSED, UNKNOWN };
#define IS_RUNNING(state) (state == QUEUED || state == SEQUENCED || state == REFUSING)
#define NO_SEND 255

/* A lease on its way is renewed by overwriting it, which is as if the older one were lost. */
typedef Lease { bool valid; bool follows_delete };

/* The state is that of the execution which the transmission started at the leader of executor. */
typedef Transmission {
  byte epoch; byte unconfirmed_epochs; bool in_transit; byte executor; mtype state = NONE; byte answered_by = NO_SEND;
  Lease lease; bool replaced_tombstone
};
Transmission sends[SENDS];

typedef Leader { bool expired; bool has_receipt; bool lost_receipts; byte resent_execution = NO_SEND };
Leader leaders[EPOCHS];

byte current_epoch;
byte send_count;
byte unconfirmed_epochs;  /* a bit for each epoch */
bool waiting;             /* for the answer to the last transmission */
bool timed_out;
mtype reported = NONE;
byte commit_count;

Lease renewal;
bool abandoned, lease_duration_elapsed;
bool deleted, deleted_after_abandonment, gateway_knows_delete;

#ifndef LEASES
#define IS_LEASED(s) true
#elif defined(NO_LEASE_POSITION)
#define IS_LEASED(s) sends[s].lease.valid
#elif defined(NO_DELETE_HISTORY)
#define IS_LEASED(s) (sends[s].lease.valid && (!deleted || sends[s].replaced_tombstone || sends[s].lease.follows_delete))
#else
#define IS_LEASED(s) (sends[s].lease.valid && (!deleted || sends[s].lease.follows_delete))
#endif

inline choose(variable, maximum) {
  variable = 0;
  do
  :: variable < maximum -> variable++
  :: break
  od
}

inline issue_lease(issued) {
  issued.valid = true;
  issued.follows_delete = gateway_knows_delete
}

inline advance_leases() {
  if
  :: !abandoned && reported == NONE -> issue_lease(renewal)
  :: renewal.valid && send_count > 0 ->
     choose(s, send_count - 1);
     sends[s].lease.valid = true;
     sends[s].lease.follows_delete = renewal.follows_delete
  :: abandoned = true
  :: !deleted -> deleted = true; deleted_after_abandonment = abandoned
  :: gateway_knows_delete = deleted
  :: lease_duration_elapsed = abandoned;
#ifndef NO_LEASE_DEADLINE
     renewal.valid = false;
#endif
     for (i : 0 .. SENDS - 1) { sends[i].lease.valid = false }
  fi
}

inline commit_record(s) {
  commit_count++;
  leaders[current_epoch].has_receipt = true;
  sends[s].state = SAVED
}

inline execute_resent_request(s, e) {
#ifndef NO_RUNNING_TABLE
  for (i : 0 .. SENDS - 1) {
    if
    :: sends[i].executor == e && IS_RUNNING(sends[i].state) -> sends[s].answered_by = i
    :: else
    fi
  }
#endif
  if
  :: sends[s].answered_by == s ->
     sends[s].state = QUEUED;
#ifndef NO_RECEIPTS
     sends[s].state = (leaders[e].has_receipt && !leaders[e].lost_receipts -> SAVED : sends[s].state);
#endif
#ifndef NO_COVERAGE_CHECK
     sends[s].state = (leaders[e].lost_receipts -> UNKNOWN : sends[s].state);
#endif
  :: else
  fi;
#ifndef NO_RESENT_TABLE
  leaders[e].resent_execution = sends[s].answered_by
#endif
}

inline receive_transmission(s, e) {
  sends[s].executor = e;
  sends[s].answered_by = s;
  if
#ifndef NO_HISTORY_CHECK
  :: sends[s].unconfirmed_epochs >> (e + 1) != 0 -> sends[s].state = UNKNOWN
#endif
#ifndef QUEUE_EXPIRED
  :: sends[s].unconfirmed_epochs == 0 && leaders[e].expired -> sends[s].state = REFUSED
#endif
  :: else ->
     if
     :: leaders[e].resent_execution != NO_SEND -> sends[s].answered_by = leaders[e].resent_execution
     :: leaders[e].resent_execution == NO_SEND && sends[s].unconfirmed_epochs == 0 -> sends[s].state = QUEUED
     :: else -> execute_resent_request(s, e)
     fi
  fi;
  if
  :: sends[s].state == QUEUED -> sends[s].state = REFUSED  /* overload */
  :: true
  fi
}

inline advance_transmission(s) {
  e = sends[s].executor;
  if
  :: sends[s].in_transit ->
     sends[s].in_transit = false;
#ifdef NO_EPOCH_CHECK
     choose(e, current_epoch);
#else
     e = sends[s].epoch;
#endif
     receive_transmission(s, e)
  :: sends[s].state == QUEUED -> sends[s].state = REFUSING
#ifdef LEASES
  :: sends[s].state == QUEUED && sends[s].lease.valid && deleted -> sends[s].replaced_tombstone = true  /* its own delete */
#endif
#ifdef NO_DEADLINE
  :: sends[s].state == QUEUED && IS_LEASED(s) ->
#else
  :: sends[s].state == QUEUED && IS_LEASED(s) && !leaders[e].expired ->
#endif
     assert(!timed_out);
     assert(!deleted_after_abandonment && !lease_duration_elapsed);
     sends[s].state = SEQUENCED
  :: sends[s].state == SEQUENCED && e == current_epoch -> commit_record(s)
  :: sends[s].state == REFUSING && e == current_epoch -> sends[s].state = REFUSED
  :: leaders[e].resent_execution == s && leaders[e].expired && !IS_RUNNING(sends[s].state) ->
     leaders[e].resent_execution = NO_SEND
  :: else
  fi
}

inline elect_leader() {
  for (i : 0 .. SENDS - 1) {
    if
    :: sends[i].state == SEQUENCED && sends[i].executor == current_epoch -> commit_count++
    :: true
    fi
  }
  current_epoch++;
  leaders[current_epoch].has_receipt = commit_count > 0
}

inline advance_gateway() {
  s = (waiting -> sends[send_count - 1].answered_by : NO_SEND);
  if
  :: !waiting && send_count < SENDS && !lease_duration_elapsed ->
#ifdef LEASES
     issue_lease(sends[send_count].lease);
#ifndef LEASE_AFTER_CLOSE
     sends[send_count].lease.follows_delete = sends[send_count].lease.follows_delete && !abandoned;
#endif
#endif
     choose(sends[send_count].epoch, current_epoch);
     sends[send_count].unconfirmed_epochs = unconfirmed_epochs;
     sends[send_count].in_transit = true;
     send_count++;
     waiting = true
  :: waiting ->
     unconfirmed_epochs = unconfirmed_epochs | (1 << sends[send_count - 1].epoch);
     waiting = false
  :: s != NO_SEND && !IS_RUNNING(sends[s].state) -> reported = sends[s].state
  :: true ->
     for (i : 0 .. EPOCHS - 1) { leaders[i].expired = true }
     timed_out = true;
     reported = UNKNOWN
  fi
}

#ifdef CONTENTION
/* The leader's clock advances at each arrival, so an arrival of 0 has not happened. */
typedef Writer { byte arrival; bool follows_abandonment; bool sequenced };
Writer writers[WRITERS];
byte now, latest_arrival;
byte gateway_time, renewal_time, confirmed_time, awaited_time;  /* the leader's time that each has learned or needs */
byte wait_count, reservation_time;
bool reserved, reservation_expired, has_later_write;
bool polled, close_read;  /* the gateway has polled the connection since gateway_time; a poll has found it closed */

#define IS_BLOCKED(w) (reserved && writers[w].arrival > reservation_time)

inline advance_writer(w) {
  if
  :: writers[w].arrival == 0 -> now++; writers[w].arrival = now; writers[w].follows_abandonment = abandoned
  :: writers[w].arrival > 0 && !writers[w].sequenced && !IS_BLOCKED(w) ->
     writers[w].sequenced = true;
     has_later_write = has_later_write || writers[w].follows_abandonment;
#ifdef NO_ARRIVAL_HISTORY
     latest_arrival = writers[w].arrival
#elif defined(NO_NO_OP_HISTORY)
     latest_arrival = (w > 0 && writers[w].arrival > latest_arrival -> writers[w].arrival : latest_arrival)  /* 0 is the no-op */
#else
     latest_arrival = (writers[w].arrival > latest_arrival -> writers[w].arrival : latest_arrival)
#endif
  :: else
  fi
}

inline attempt_write() {
  if
#ifdef ONE_WAIT
  :: latest_arrival <= confirmed_time || wait_count > 0 ->
#else
  :: latest_arrival <= confirmed_time ->
#endif
     assert(!has_later_write);
     reported = SAVED;
     reserved = false
  :: else ->
     wait_count++;
     assert(wait_count <= 2 || reservation_expired);
     awaited_time = (wait_count == 1 -> latest_arrival : now);
#ifndef NO_RESERVATION
     reserved = wait_count > 1;
     reservation_time = now
#endif
  fi
}

active proctype Contention() {
  byte w;
  do
  :: atomic {
       if
       :: choose(w, WRITERS - 1); advance_writer(w)
       :: gateway_time = now; polled = false
       :: close_read = abandoned; polled = true
#ifdef NO_SOCKET_POLL
       :: !close_read -> renewal_time = gateway_time
#else
       :: polled && !close_read -> renewal_time = gateway_time
#endif
       :: confirmed_time = renewal_time
       :: abandoned = true
       :: reserved -> reserved = false; reservation_expired = true
       :: reported == NONE && confirmed_time >= awaited_time -> attempt_write()
       fi;
       w = 0
     }
  od
}
#else
active proctype System() {
  byte s, e, i;
  do
  :: atomic {
       if
       :: reported == NONE -> advance_gateway()
       :: send_count > 0 -> choose(s, send_count - 1); advance_transmission(s)
       :: current_epoch < EPOCHS - 1 -> elect_leader()
       :: choose(e, current_epoch); leaders[e].expired = true
       :: choose(e, current_epoch); leaders[e].lost_receipts = true
#ifdef LEASES
       :: advance_leases()
#endif
       fi;
       assert(commit_count <= 1);
       assert(reported != SAVED || commit_count == 1);
       assert(reported != REFUSED || commit_count == 0);
       s = 0; e = 0; i = 0
     }
  od
}
#endif
