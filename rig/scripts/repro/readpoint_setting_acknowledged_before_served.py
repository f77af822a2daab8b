#!/usr/bin/env python3
"""RD-13 (1001): `PUT _settings` answers `acknowledged: true` before the gateway's region serves the change.

Expected: the next `GET _settings` through that gateway has the new value. Got: the previous value, for
`allow_recreate`, `skip_writes_to_deleted`, `deleted_retention` and `number_of_replicas`.
--control adds a slow log threshold to each change, for which the gateway awaits its read point.
"""

from harness import IS_CONTROL, run_reproduction, send_request
from writes_support import Index, create_cluster, require_success

VALUES_BY_SETTING = {
    "allow_recreate": ["always", "false"],
    "skip_writes_to_deleted": ["true", "false"],
    "deleted_retention": ["1h", "2h"],
    "number_of_replicas": ["2", "1"],
}
CHANGE_COUNT = 10


def reproduce() -> list[str]:
    violations = []
    with create_cluster() as cluster:
        url = f"{Index(cluster.get_url(), 'listings', {}).url}/_settings"
        for setting, values in VALUES_BY_SETTING.items():
            outdated_count = 0
            for number in range(CHANGE_COUNT):
                value = values[number % 2]
                change = {setting: value, **({"search.slowlog.threshold.query.warn": "9s"} if IS_CONTROL else {})}
                if not require_success(send_request("PUT", url, change))["acknowledged"]:
                    raise RuntimeError(f"expected acknowledged: true for {change}")
                served = require_success(send_request("GET", url))["listings"]["settings"]["index"]
                outdated_count += served.get(setting) != value
            if outdated_count:
                violations.append(f"{outdated_count} of {CHANGE_COUNT} reads had the previous value of {setting}")
    return violations


run_reproduction(reproduce)
