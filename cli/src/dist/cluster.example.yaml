# Copy this file to DIR/cluster.yaml, edit it, and run 'tidemark init --dir DIR' for the certificates and API keys.
# docs/configuration.md describes every key.
cluster_id: shop
home: east
nodes:
  # The home region has 3 or 5 log nodes. Every region has at least 3 relays, an index node and a gateway.
  - {name: east-1, region: east, host: 10.0.0.1, roles: [log, relay, index, gateway]}
  - {name: east-2, region: east, host: 10.0.0.2, roles: [log, relay, index, gateway]}
  - {name: east-3, region: east, host: 10.0.0.3, roles: [log, relay, index, gateway]}
  - {name: eu-1, region: eu, host: 10.1.0.1, roles: [relay, index, gateway]}
  - {name: eu-2, region: eu, host: 10.1.0.2, roles: [relay, index, gateway]}
  - {name: eu-3, region: eu, host: 10.1.0.3, roles: [relay, index, gateway]}
settings:
  stale_after: 60s
  channel.retention_bytes: 10gb
