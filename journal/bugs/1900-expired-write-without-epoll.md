# 1900. Without epoll, an expired write overwrote a later one

**Found by** a model's review of the code, and shown with `-Dio.netty.transport.noNative=true`.

**How it showed.** A write with `timeout=3s` waited 6 s at a paused gateway. It then got 200, and replaced a write that another gateway had saved meanwhile, in 3 of 3 trials.

**Cause.** The fix of [156](156-abandoned-delete-at-paused-gateway.md) dates a small write by `TCP_INFO`, which only Netty's epoll transport can read. Only its library for x86-64 was shipped. Elsewhere the node used NIO without a log line, and an unknown delay counted as zero.

**Fix.** A request that the kernel does not date counts as having waited for the whole of the I/O thread's recent pause. The library for AArch64 is shipped, and a node warns if it uses NIO.

**Cost.** Under NIO, a write that arrives within a second after a pause loses that pause from its `timeout`. No ARM machine was available for a test.

**Tests.** The gateway's pom repeats the tests of `HttpServerTest` that measure a request's delay, without the native transport.
