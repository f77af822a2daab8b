# 969. A refused `_update_by_query` had saved increments, and the advised retry doubled them

**Found by** an independent model tester of writes.

**How it showed.** A synonym was added during `price += 1`. The request got 412 with "repeat the request", and up to 3,000 of 40,000 prices then rose twice. With a paused leader it got 503, which the Node client repeats by itself.

**Cause.** `WriteByQuery` kept the status of whatever stopped it.

**Fix.** Once a write is saved or has an unknown outcome, every such stop is a 409 `partial_write_exception` with the counts, and the original error as `caused_by`. That includes a revoked key, a timeout of `refresh`, and a 429. The tester had found the 429
only in the code, and a test now shows it. The stop is also in `failures`, because a client may read a 409 of this endpoint as an ordinary result.

**Not built.** A retry that skips what the first request wrote. The manual shows how to resume with a marker field.

**Tests.** `DeleteByQueryConditionTest.stopsAtAChangeBetweenPages`; `DeleteByQueryTest.answersNo429AfterASavedWrite`, `answersNo503AfterAWriteWithAnUnknownOutcome`, `stopsWhenItsKeyIsRevoked` and `reportsARefreshThatTimesOut`. Both endpoints share this code.

**Cost.** A client that repeated an interrupted `_delete_by_query` by status must now read the error's type.
