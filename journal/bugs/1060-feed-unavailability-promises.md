# 1060. The feed and its command departed from two promises about unavailability

**Found by** an independent model tester of clients, as leads: the first on real processes, the second by reading.

**How it showed.** `changes` exited at once if its gateway was down at the start, although it promises five minutes of retries. The feed kept a successful probe of the shards for as long as the watermark stood still, although it promises 503 while a shard cannot answer.

**Cause.** The first was meant to show a wrong URL early. The second cache had no expiry.

**Fix.** The command reports the first failure and retries, as `load` does. A probe expires after a second.

**Cost.** One more lookup per second, index and gateway while consumers poll an idle region.

**Test.** `ChangesCommandTest.retriesAGatewayThatIsUnavailableAtTheStart`. The probe's expiry was not reproduced, and has no test.
