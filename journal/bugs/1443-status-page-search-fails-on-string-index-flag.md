# 1443. The status page's search failed if a text field had `"index": "false"`

**Found by** an independent model tester of clients, in Chromium.

**How it showed.** Every word got status 400. A field named `x^y` had the same effect.

**Cause.** The API returns a mapping as it was given, and `ui.js` compared `index` only with the boolean. `multi_match` reads a caret as the start of a boost.

**Fix.** The search box omits both kinds of field. A search body in JSON still reaches `x^y`.

**Test.** The index of `MonitoringIT`, which a browser searches, has both fields.
