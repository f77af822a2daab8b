// @ts-check
/**
 * @typedef {{state: string, parent: ?string, watermark: number, lag_ms: ?number, history_mismatch: boolean,
 *     generations: Record<string, number>, wan_bytes: {live: ?number, bulk: ?number}}} Region
 * @typedef {{home: string, leader: ?string, committed_seq_no: ?number, regions: Record<string, Region>}} Replication
 * @typedef {{timeMs: number, replication: Replication}} Sample
 * @typedef {{region: string, status: string, problems: string[]}} Health
 * @typedef {{state: string, documents_done: number, documents_total: number, eta_ms: ?number}} Progress
 * @typedef {{generation: number, state: string, error?: string, regions: Record<string, Progress>}} Rebuild
 * @typedef {{type?: string, index?: boolean, properties?: Record<string, Field>, fields?: Record<string, Field>}} Field
 * @typedef {{_id: string, _source?: Record<string, unknown>}} Hit
 * @typedef {{took: number, hits: {total?: {value: number, relation: string}, hits: Hit[]}, _replication:
 *     {region: string, watermark: number, generation: number, lag_ms: ?number, stale: boolean}}} SearchResult
 */

const POLL_INTERVAL_MS = 1_000;
const SLOW_SEARCH_POLL_INTERVAL_MS = 5_000;
const REQUEST_TIMEOUT_MS = 10_000;
const HISTORY_MS = 600_000;
const PROMISED_LAG_MS = 3_000;
const RATE_SAMPLE_COUNT = 5;
const IDLE_INDEXES_PER_POLL = 4;
const MAX_PREVIEW_LENGTH = 60;
const SERIES_COLOR_COUNT = 8;

/** @type {Sample[]} */
let samples = [];
/** @type {Map<string, Rebuild>} */
const rebuildsByIndex = new Map();
/** @type {string[]} The regions in the order of their first appearance, which fixes their colors. */
const knownRegions = [];
let searchCount = 0;

const indexSelect = /** @type {HTMLSelectElement} */ (getElement('index'));
const queryInput = /** @type {HTMLInputElement} */ (getElement('query'));

/** @param {string} id @returns {HTMLElement} */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * Strings become text nodes, so no value is ever parsed as markup.
 * @param {string} tag @param {string} className @param {...(Node|string)} children @returns {HTMLElement}
 */
function createHtml(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @param {string} tag @param {Record<string, string|number>} attributes @param {string} [text] @returns {Element} */
function createSvg(tag, attributes, text = '') {
  const element = document.createElementNS('http://www.w3.org/2000/svg', tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, String(value)));
  element.textContent = text;
  return element;
}

/**
 * Keeps the current children if they are equal, so that a text selection or an open menu survives a poll.
 * @param {string} id @param {Node[]} children @returns {void}
 */
function updateChildren(id, children) {
  const current = getElement(id).childNodes;
  if (current.length !== children.length || children.some((child, i) => !child.isEqualNode(current[i]))) {
    getElement(id).replaceChildren(...children);
  }
}

/** @param {string} state @returns {HTMLElement} */
const createBadge = (state) => createHtml('span', `badge ${state}`, state);
/** @param {string} region @returns {string} */
const getSeriesClass = (region) => `series-${knownRegions.indexOf(region) % SERIES_COLOR_COUNT}`;
/** @param {string} region @returns {HTMLElement} */
const createRegionLabel = (region) => createHtml('span', `marker ${getSeriesClass(region)}`, region);
/** @param {?number} count @returns {string} */
const formatCount = (count) => count?.toLocaleString('en-US') ?? 'unknown';
/** @param {unknown} error @returns {string} */
const getMessage = (error) => (error instanceof Error ? error.message : String(error));

/** @param {?number} durationMs @returns {string} */
function formatDuration(durationMs) {
  if (durationMs === null) return 'unknown';
  if (durationMs < 1_000) return `${Math.round(durationMs)} ms`;
  const [unitMs, unit] =
    durationMs < 120_000 ? [1_000, 's'] : durationMs < 7_200_000 ? [60_000, 'min'] : [3_600_000, 'h'];
  return `${Number((durationMs / unitMs).toFixed(durationMs < 10 * unitMs ? 1 : 0))} ${unit}`;
}

/**
 * Sends a GET, or a POST if there is a body. The URL omits any user name and password, which fetch refuses; the
 * browser repeats the Basic credentials by itself.
 * @param {string} path @param {string} [body] @returns {Promise<any>}
 */
async function fetchJson(path, body) {
  const response = await fetch(new URL(path, location.origin + location.pathname.replace(/_ui\/?$/, '')), {
    cache: 'no-store',
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    ...(body === undefined ? {} : { method: 'POST', body, headers: { 'Content-Type': 'application/json' } }),
  });
  const json = await response.json().catch(() => null);
  if (response.ok && json !== null) return json;
  const reason = json?.error?.reason ?? json?.error ?? 'the response is not JSON';
  throw new Error(`HTTP ${response.status}: ${reason}`, { cause: response.status });
}

/**
 * Returns the recent increase per second of a counter, or 0 across its reset.
 * @param {(replication: Replication) => ?number|undefined} getCounter @returns {number}
 */
function computeRate(getCounter) {
  const first = samples[Math.max(0, samples.length - RATE_SAMPLE_COUNT)];
  const last = samples[samples.length - 1];
  const increase = (getCounter(last.replication) ?? NaN) - (getCounter(first.replication) ?? NaN);
  return increase > 0 ? (increase * 1_000) / (last.timeMs - first.timeMs) : 0;
}

/** @param {string} region @param {'live'|'bulk'} lane @returns {string} */
function formatLaneRate(region, lane) {
  if (samples.at(-1)?.replication.regions[region]?.wan_bytes[lane] === null) return `${lane} unknown`;
  const bitRate = 8 * computeRate((replication) => replication.regions[region]?.wan_bytes[lane]);
  return `${lane} ${bitRate < 1e6 ? `${Math.round(bitRate / 1e3)} kbit/s` : `${(bitRate / 1e6).toFixed(1)} Mbit/s`}`;
}

/** @param {Replication} replication @param {Health} health @returns {void} */
function renderSummary(replication, health) {
  const recordRate = Math.round(computeRate((sample) => sample.committed_seq_no));
  const facts = [
    ['Leader', replication.leader ?? 'unreachable'],
    ['Committed', formatCount(replication.committed_seq_no)],
    ['Records/s', formatCount(recordRate)],
  ];
  updateChildren('summary', [
    ...facts.map(([label, value]) => createHtml('span', '', `${label} `, createHtml('b', '', value))),
    createHtml('span', '', 'This region ', createHtml('b', '', `${health.region} `), createBadge(health.status)),
  ]);
  const problems = health.problems.map((problem) => `${health.region}: ${problem}.`);
  if (replication.leader === null) problems.unshift('No leader answers, so only this region is shown.');
  getElement('problems').textContent = problems.join('\n');
}

/**
 * Gives each leaf a row, and centers each parent on its children. A region without a path to home has no edge.
 * @param {Replication} replication @returns {Map<string, {column: number, row: number, parent?: string}>}
 */
function computeTreeLayout({ home, regions }) {
  /** @type {ReturnType<typeof computeTreeLayout>} */
  const layout = new Map();
  let rowCount = 0;
  /** @param {string} name @param {number} column @param {string} [parent] @returns {number} */
  function addSubtree(name, column, parent) {
    const position = { column, row: 0, parent };
    layout.set(name, position);
    const childRows = Object.keys(regions)
      .filter((child) => regions[child].parent === name && !layout.has(child))
      .map((child) => addSubtree(child, column + 1, name));
    position.row = childRows.length === 0 ? rowCount++ : (childRows[0] + childRows[childRows.length - 1]) / 2;
    return position.row;
  }
  addSubtree(home, 0);
  Object.keys(regions).forEach((name) => layout.has(name) || addSubtree(name, 1));
  return layout;
}

/** @param {Replication} replication @returns {void} */
function renderTree(replication) {
  const [boxWidth, boxHeight, rowHeight, columnWidth] = [148, 54, 72, 280];
  const layout = computeTreeLayout(replication);
  const columnCount = Math.max(1, ...[...layout.values()].map(({ column }) => column));
  const rowCount = 1 + Math.max(...[...layout.values()].map(({ row }) => row));
  const step = Math.max(columnWidth, 520 / columnCount);
  const [width, height] = [columnCount * step + boxWidth + 4, Math.max(290, rowCount * rowHeight)];
  /** @param {number} row @returns {number} */
  const getY = (row) => height / 2 + (row - (rowCount - 1) / 2) * rowHeight;
  const shapes = [...layout].flatMap(([name, { column, row, parent }]) => {
    const { state, lag_ms: lagMs } = replication.regions[name] ?? { state: 'unreachable', lag_ms: null };
    const [x, y] = [2 + column * step, getY(row)];
    const box = [
      createSvg('rect', { x, y: y - boxHeight / 2, width: boxWidth, height: boxHeight, rx: 9, class: state }),
      createSvg('circle', { cx: x + 18, cy: y - 9, r: 5, class: getSeriesClass(name) }),
      createSvg('text', { x: x + 30, y: y - 4, class: 'name' }, name),
      createSvg('text', { x: x + 13, y: y - 34, class: 'muted' }, name === replication.home ? 'home' : ''),
      createSvg('text', { x: x + 13, y: y + 16, class: state }, state),
      createSvg('text', { x: x + boxWidth - 12, y: y + 16, class: 'end muted' }, state === 'unreachable' ? '' : formatDuration(lagMs)),
    ];
    const source = layout.get(parent ?? '');
    if (!source) return box;
    const [startX, startY, bendX] = [x - step + boxWidth, getY(source.row), x - 108];
    const middleX = (startX + bendX) / 2;
    const d = `M${startX},${startY} C${middleX},${startY} ${middleX},${y} ${bendX},${y} H${x}`;
    return [
      createSvg('path', { d, class: `edge ${getSeriesClass(name)}` }),
      createSvg('text', { x: x - 8, y: y - 7, class: 'end muted' }, formatLaneRate(name, 'live')),
      createSvg('text', { x: x - 8, y: y + 17, class: 'end muted' }, formatLaneRate(name, 'bulk')),
      ...box,
    ];
  });
  getElement('tree').setAttribute('viewBox', `0 0 ${width} ${height}`);
  updateChildren('tree', shapes);
}

/** Uses a logarithmic axis, so that an outage does not flatten the other regions. @returns {void} */
function renderLagChart() {
  const [left, right, top, bottom] = [58, 680, 12, 262];
  const endMs = samples[samples.length - 1].timeMs;
  const spanMs = [20_000, 60_000, 120_000].find((span) => span >= endMs - samples[0].timeMs) ?? HISTORY_MS;
  const lags = samples.flatMap(({ replication }) => Object.values(replication.regions).map((r) => r.lag_ms ?? 100));
  const minLagMs = lags.some((lagMs) => lagMs < 100) ? 10 : 100;
  const maxLagMs = lags.reduce((maximum, lagMs) => Math.max(maximum, lagMs), 10_000);
  /** @param {number} timeMs @returns {number} */
  const getX = (timeMs) => right - ((endMs - timeMs) / spanMs) * (right - left);
  /** @param {number} lagMs @returns {number} */
  const getY = (lagMs) => bottom - (Math.log(Math.max(lagMs / minLagMs, 1)) / Math.log(maxLagMs / minLagMs)) * (bottom - top);
  const lagAxis = [10, 100, 300, 1_000, PROMISED_LAG_MS, 10_000, 60_000, 600_000, 7_200_000]
    .filter((lagMs) => lagMs >= minLagMs && lagMs <= maxLagMs)
    .flatMap((lagMs) => [
      createSvg('path', { d: `M${left},${getY(lagMs)} H${right}`, class: lagMs === PROMISED_LAG_MS ? 'limit' : 'grid' }),
      createSvg('text', { x: left - 8, y: getY(lagMs) + 4, class: 'end muted' }, formatDuration(lagMs)),
    ]);
  const timeAxis = [0, 1, 2, 3, 4].map((quarter) => {
    const ageMs = (quarter * spanMs) / 4;
    const label = ageMs === 0 ? 'now' : `−${formatDuration(ageMs)}`;
    return createSvg('text', { x: getX(endMs - ageMs), y: bottom + 22, class: 'middle muted' }, label);
  });
  const lines = knownRegions.map((name) => {
    let [d, previousMs] = ['', -Infinity];
    for (const { timeMs, replication } of samples) {
      const lagMs = replication.regions[name]?.lag_ms ?? null;
      // A period without a measurement is a gap in the line.
      if (lagMs !== null) d += `${timeMs - previousMs > REQUEST_TIMEOUT_MS ? 'M' : 'L'}${getX(timeMs)},${getY(lagMs)} h0`;
      previousMs = lagMs === null ? -Infinity : timeMs;
    }
    return createSvg('path', { d, class: `line ${getSeriesClass(name)}` });
  });
  updateChildren('lag', [...lagAxis, ...timeAxis, ...lines]);
  updateChildren('legend', knownRegions.map(createRegionLabel));
}

/** @param {Replication} replication @returns {void} */
function renderRegions(replication) {
  const rows = Object.entries(replication.regions).map(([name, region]) => {
    const generations = Object.entries(region.generations).map(([index, number]) => `${index}:\u00a0${number}`);
    return createHtml('tr', '',
      createHtml('td', '', createRegionLabel(name)),
      createHtml('td', '', createBadge(region.history_mismatch ? 'history mismatch' : region.state)),
      createHtml('td', 'number', formatDuration(region.lag_ms)),
      createHtml('td', 'number', formatCount(region.watermark)),
      createHtml('td', '', generations.join(', ')));
  });
  updateChildren('regions', rows);
}

/** @param {string} region @param {Progress} progress @returns {HTMLElement} */
function createProgressRow(region, { state, documents_done: done, documents_total: total, eta_ms: etaMs }) {
  const bar = createHtml('progress', state);
  bar.setAttribute('value', String(state === 'ready' || state === 'active' ? 1 : done / Math.max(total, 1)));
  bar.setAttribute('aria-label', `Progress in ${region}`);
  return createHtml('tr', '',
    createHtml('td', '', createRegionLabel(region)),
    createHtml('td', '', createBadge(state)),
    createHtml('td', 'progress-cell', bar),
    createHtml('td', 'number', total > 0 ? `${formatCount(done)} / ${formatCount(total)}` : ''),
    createHtml('td', 'number muted', state === 'building' && etaMs ? `${formatDuration(etaMs)} left` : ''));
}

/** @param {Rebuild|undefined} rebuild @returns {boolean} */
const isRunning = (rebuild) => rebuild?.state === 'building' || rebuild?.state === 'ready';

/** @returns {void} */
function renderRebuilds() {
  const rebuilds = [...rebuildsByIndex].sort(([, a], [, b]) => Number(isRunning(b)) - Number(isRunning(a)));
  const blocks = rebuilds.flatMap(([index, rebuild]) => [
    createHtml('div', 'rebuild-title',
      createHtml('b', '', index), ` generation ${rebuild.generation} `, createBadge(rebuild.state),
      createHtml('div', 'failed', rebuild.error ?? '')),
    createHtml('table', '', ...Object.entries(isRunning(rebuild) ? rebuild.regions : {})
      .map(([region, progress]) => createProgressRow(region, progress))),
  ]);
  updateChildren('rebuilds', blocks.length > 0 ? blocks : [createHtml('p', 'muted', 'No rebuild is known.')]);
}

/**
 * Reads every running rebuild, and a few of the other indexes in rotation.
 * @param {string[]} indexes @param {number} pollCount @returns {Promise<void>}
 */
async function pollRebuilds(indexes, pollCount) {
  const stride = Math.ceil(indexes.length / IDLE_INDEXES_PER_POLL);
  const due = indexes.filter((index, i) => isRunning(rebuildsByIndex.get(index)) || i % stride === pollCount % stride);
  [...rebuildsByIndex.keys()].forEach((index) => indexes.includes(index) || rebuildsByIndex.delete(index));
  await Promise.all(due.map(async (index) => {
    try {
      rebuildsByIndex.set(index, await fetchJson(`./${encodeURIComponent(index)}/_rebuild?timeout=2s`));
    } catch (error) {
      // After any other failure the previous state stays, and the next poll reports the missing leader.
      if (error instanceof Error && error.cause === 404) rebuildsByIndex.delete(index);
    }
  }));
}

/** @param {number} pollCount @returns {Promise<void>} */
async function pollCluster(pollCount) {
  try {
    /** @type {[Replication, Health]} */
    const [replication, health] = await Promise.all([fetchJson('_replication'), fetchJson('_cluster/health')]);
    const timeMs = performance.now();
    samples = [...samples.filter((sample) => timeMs - sample.timeMs <= HISTORY_MS), { timeMs, replication }];
    for (const name of [replication.home, ...Object.keys(replication.regions)]) {
      if (!knownRegions.includes(name)) knownRegions.push(name);
    }
    const indexes = [...new Set(Object.values(replication.regions).flatMap((r) => Object.keys(r.generations)))].sort();
    const selectedIndex = indexSelect.value;
    updateChildren('index', indexes.map((index) => new Option(index, index)));
    if (indexes.includes(selectedIndex)) indexSelect.value = selectedIndex;
    renderSummary(replication, health);
    renderTree(replication);
    renderLagChart();
    renderRegions(replication);
    document.body.classList.remove('outdated');
    if (replication.leader !== null) await pollRebuilds(indexes, pollCount);
    renderRebuilds();
  } catch (error) {
    document.body.classList.add('outdated');
    getElement('problems').textContent = `The page is out of date, because a request failed: ${getMessage(error)}`;
  }
  setTimeout(() => pollCluster(pollCount + 1), POLL_INTERVAL_MS);
}

/** @param {Field} parent @param {string} prefix @returns {string[]} */
function listSearchableFields(parent, prefix) {
  return Object.entries({ ...parent.properties, ...parent.fields }).flatMap(([name, field]) => [
    ...((field.type === 'text' || field.type === 'keyword') && String(field.index) !== 'false' ? [prefix + name] : []),
    ...(field.type === 'nested' ? [] : listSearchableFields(field, `${prefix}${name}.`)),
  ]);
}

/** @param {string} index @param {string} text @returns {Promise<string>} */
async function createSearchBody(index, text) {
  if (text === '' || text.startsWith('{')) return text || '{}';
  const { mappings } = (await fetchJson(`./${encodeURIComponent(index)}/_mapping`))[index];
  // In the fields of multi_match, a caret starts a boost.
  const fields = listSearchableFields(mappings, '').filter((name) => !name.includes('^'));
  if (fields.length === 0) throw new Error(`Index ${index} has no text or keyword field; enter a search body in JSON.`);
  return JSON.stringify({ query: { multi_match: { query: text, fields } } });
}

/** @param {unknown} value @returns {string} */
function formatPreview(value) {
  const text = typeof value === 'string' ? value : JSON.stringify(value);
  return text.length > MAX_PREVIEW_LENGTH ? `${text.slice(0, MAX_PREVIEW_LENGTH).toWellFormed()}…` : text;
}

/** @param {Hit} hit @returns {HTMLElement} */
function createHitRow({ _id: id, _source: source = {} }) {
  const fields = Object.entries(source).map(([name, value]) =>
    createHtml('span', '', createHtml('span', 'muted', `${name} `), formatPreview(value)));
  return createHtml('details', '',
    createHtml('summary', '', createHtml('b', '', id), ...fields),
    createHtml('pre', '', JSON.stringify(source, null, 2)));
}

/** @param {string} index @param {string} text @returns {Promise<{status: string, rows: HTMLElement[]}>} */
async function searchIndex(index, text) {
  /** @type {SearchResult} */
  const result = await fetchJson(`./${encodeURIComponent(index)}/_search`, await createSearchBody(index, text));
  const { region, watermark, generation, lag_ms: lagMs, stale } = result._replication;
  const { value, relation } = result.hits.total ?? { value: result.hits.hits.length, relation: 'gte' };
  const status = [
    `${formatCount(value)}${relation === 'gte' ? '+' : ''} ${value === 1 ? 'hit' : 'hits'} in ${result.took} ms from ${region}`,
    `watermark ${formatCount(watermark)}`,
    `generation ${generation}`,
    `lag ${formatDuration(lagMs)}${stale ? ' (stale)' : ''}`,
  ].join(' · ');
  return { status, rows: result.hits.hits.map(createHitRow) };
}

getElement('search').addEventListener('submit', async (event) => {
  event.preventDefault();
  const searchNumber = ++searchCount;
  const { status, rows } = await searchIndex(indexSelect.value, queryInput.value.trim())
    .catch((error) => ({ status: '', rows: [createHtml('div', 'failed', getMessage(error))] }));
  if (searchNumber === searchCount) {
    getElement('search-status').textContent = status;
    updateChildren('hits', rows);
  }
});

/** Ends at a 403, because only the role admin may see other clients' searches. @returns {Promise<void>} */
async function pollSlowSearches() {
  try {
    /** @type {{searches: {took_millis: number, index: string, key: string, source: string}[]}} */
    const { searches } = await fetchJson('_slow_searches');
    getElement('slow-section').hidden = searches.length === 0;
    updateChildren('slow-searches', searches.map(({ took_millis: tookMs, index, key, source, ...others }) =>
      createHitRow({ _id: formatDuration(tookMs), _source: { index, key, source, ...others } })));
  } catch (error) {
    getElement('slow-section').hidden = true;
    if (error instanceof Error && error.cause === 403) return;
  }
  setTimeout(pollSlowSearches, SLOW_SEARCH_POLL_INTERVAL_MS);
}

pollCluster(0);
pollSlowSearches();
