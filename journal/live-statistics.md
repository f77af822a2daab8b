# Scores from live documents

2027-01-08. **Decision:** BM25's statistics count only a shard's live documents, exactly.

## The problem

Paging with `sort: ["_score", "_id"]` at one watermark returned 45 hits twice and omitted 174 of 509, after one index node
had been restarted. Lucene's statistics include deleted documents until a merge drops them. Replicas merge at different
times, and consecutive pages go to different replicas.

## Options

| option | verdict |
| --- | --- |
| Route a query's pages to one replica | A merge or a failover between two pages still changes the scores. |
| Subtract a document's terms when it is deleted | Needs its source analyzed again, which would about double the analysis per write. Not built. |
| Average length from the norms | Norms round lengths above 40 down, so scores would differ from OpenSearch's even without deletions. |
| **Count at search time** | Chosen. |

BM25 reads three numbers.

- **The term's document frequency** is counted against the live bits. A search reads most of those postings anyway. Frequent
  terms are counted once per tick.
- **The field's document count and total length** are Lucene's sums less the deleted documents' lengths. A segment keeps
  the totals of the last tick that was searched, and corrects them for the bits that differ.
- **The lengths** are counted while a flush or a merge writes the postings, and stored in one more file of the segment,
  at about one byte per document and text field. A node counts them from the postings when it opens a segment of the
  released version, and a search does so only for a field with few postings.

**A wrong guess.** At first there was no file: the first search that scored a field counted its lengths, estimated at 2 s
per shard. On twelve index nodes with 20 million listings under load, the first searches of descriptions got no answer for
25 s, while most cores idled behind the one thread that counted.

A phrase with synonyms adds the weight of every synonym that exists in the shard. A synonym that only deleted documents
have must add nothing, and Lucene accepts no frequency of 0, so the similarity drops a placeholder.

Ties were already independent of the replica: they break by the index sort and `_seq_no`.

`ReplicaScoresTest` compares replicas with different deleted documents against one that never had any.
