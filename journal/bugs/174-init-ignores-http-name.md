# 174. `init` ignores `--http-name` unless it issues a certificate

**Found by:** an independent model tester of the operator's procedures, as a gap in the fix of 121.

**How it showed:** `init --http-name N --add-key ...` exited with 0 and stored nothing, so the next node's certificate lacked the name.

**Cause:** The name was stored only by a run that issued a certificate. An older test demanded that such a run changes no file.

**Fix:** The condition is removed. That test now runs `init` without options.

**Tests:** `InitCommandTest.keepsTheHttpNamesForLaterCertificates`; the script `operator_init_ignores_http_name`.

**Cost:** None.
