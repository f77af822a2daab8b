// @ts-check
// Writes listings through one region, and finds them in another: node read-your-write.js WRITE_URL READ_URL
import { Client } from '@opensearch-project/opensearch';

/** @typedef {{id: string, title: string, price: number}} Listing */

/** @param {string} url @returns {Client} */
function createClient(url) {
  const apiKey = process.env.TIDEMARK_API_KEY;
  return new Client({ node: url, compression: 'gzip', headers: apiKey ? { Authorization: `Bearer ${apiKey}` } : {} });
}

if (process.argv.length !== 4) throw new Error('expected the arguments WRITE_URL READ_URL');
const [writer, reader] = process.argv.slice(2).map(createClient);
const index = 'node-example';

if (!(await writer.indices.exists({ index })).body) {
  const mappings = /** @type {const} */ ({ properties: { title: { type: 'text' }, price: { type: 'long' } } });
  await writer.indices.create({ index, body: { mappings } });
}

/** @type {Listing[]} */
const listings = Array.from({ length: 1000 }, (_, i) => ({ id: `chair-${i}`, title: `Pine chair ${i}`, price: i }));
const { successful: savedCount } = await writer.helpers.bulk({
  datasource: listings,
  onDocument: (listing) => ({ index: { _index: index, _id: listing.id } }),
  onDrop: ({ document, error }) => console.error(`Listing ${document.id} was rejected: ${error?.reason}`),
});

// The helper does not report each _seq_no. A refresh returns once every saved write is searchable in its region.
await reader.indices.refresh({ index });
const { body: { count } } = await reader.count({ index, body: { query: { match: { title: 'chair' } } } });
console.log(`Saved ${savedCount} chairs, and counted ${count}`);

// A read that passes the _seq_no of a write includes that write, in any region.
const { body: write } = await writer.index({ index, id: 'table', body: { title: 'Oak table', price: 70 } });
const { body: result } = await reader.search(
  { index, body: { query: { match: { title: 'table' } } } },
  { querystring: { min_watermark: write._seq_no, freshness_timeout: '30s' } },
);
console.log(`Found ${JSON.stringify(result.hits.hits[0]._source)} in ${result._replication.region}`);
