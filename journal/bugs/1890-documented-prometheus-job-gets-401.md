# 1890. The manual's Prometheus job got 401 from service discovery

**Found by** an independent model tester of monitoring, on real processes. 0.4.0 has the same line.

**How it showed.** With Prometheus 2.42 and a secure cluster, the job of `docs/monitoring.md` had no targets.

**Cause,** by inference. That release applies the default type `Bearer` to a scrape, but not inside `http_sd_configs`.

**Fix.** The job names the type. The tester ran it so, and all three targets were up. It is a bug of the manual, and has no test.
