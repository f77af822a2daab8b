# 1143. A gzipped bulk whose later member has a damaged header gets 200 without its later items

**Found by** an independent model tester, on real processes.

**How it showed.** A gzipped bulk whose later member has a damaged header gets 200 without its later items.

**Cause.** `BodyBuffer` used `GZIPInputStream`, which takes a malformed later header for the end, as in [1015](1015-load-ignores-gzip-member.md). A `deflate` body likewise lost whatever followed its first stream.

**Fix.** Commons Compress reads gzip, and bytes after the end of either encoding give 400.

**Cost.** Padding after the compressed data is an error. The release already had the library.

**Tests.** `HttpServerTest.decompressesEveryGzipMemberOrRefusesTheBody` and `refusesBytesAfterADeflateStream`; the script `writes_gzip_bulk_drops_later_member`.
