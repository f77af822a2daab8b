# 121. Certificates for a new node or a new CA lacked the load balancer's name

**Found by** an independent model tester of the operator's procedures.

**How it showed.** After the documented `init`, a client that expected the name of `--http-name` failed the handshake.

**Cause.** The name was stored only in the certificates that had it.

**Fix.** When `init` issues a certificate, it keeps the names in `cluster.yaml`, as `http_names`. The procedure for a new CA also
copies `api-keys.txt`, so that it revokes no key.

**Tests.** `InitCommandTest.keepsTheHttpNamesForLaterCertificates`; the script `operator_certificates_lose_http_name`.

**Cost.** A node of 0.2.0 refuses a file with that key. An existing directory learns its names at the next `init` that is given
them.

**Tried or considered in vain.** Reading the names from the other certificates does not help the new directory of a new CA.
Storing them at every `init` broke the test that such a run changes no file.
