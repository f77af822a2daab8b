# 934. Long, distinct JSON keys stayed in Jackson's symbol table

**Found by** an independent model tester of the design, on real processes.

**How it showed.** 80 searches or documents with distinct keys of 49 kB ended gateways and log nodes.

**Cause.** A factory retains up to 6,000 names of any length, and a parser that meets a new name copies the table.

**Fix.** `NameBoundedJsonFactory` counts the bytes of new long names, through the length check that precedes their insertion, and starts with empty tables after 1 MB.

**Rejected.** A lower limit on names would refuse saved documents. Without canonicalization, Jackson reads bytes through its character parser, which has no byte offsets.

**Test.** `NameBoundedJsonFactoryTest`.
