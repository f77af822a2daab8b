# 187. Routed writes are resent until they fail on a slow route

**Found by** reading the fix of [68](068-routed-writes-hang.md), which caused it. No release has it.

**How it showed.** A region reached home through another one. Six bulks of 200 kB on a link of 1 Mbit/s got 503 after 22 s, where 0.2.0 saved them in 15 s.
With round trips of 1 s on each hop, three of six reached their timeout of 30 s, and the others took 18 to 26 s.

**Cause.** A routed call ended when a probe along its route took over 1.5 s. On a route that slow, every probe did. Each resend added the whole request to the link's queue.

**Fix.** `LeaderProber` keeps listening for a late answer, and any answer raises the timeout to twice its round trip. The timeout halves in 30 s, down to 1.5 s.

**Tests.** `RoutingHomeClientTest.adaptsToARouteThatIsSlowerThanTheProbeTimeout`, and `history_routed_writes_on_slow_link.py`: all six bulks are saved within 14.1 s, and with `--long-route` within 7.0 s.

**Cost.** After a slow period, routed writes notice a failed leader later, by at most 15 s. A route that becomes slow can still cause a needless resend or two before the first late answer arrives.
