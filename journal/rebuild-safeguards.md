# Two ways in which a rebuild changed answers without consent

2027-01-08. **Decision:** a rebuild names each field that it drops or retypes, and a pending manual cutover outlives later rebuilds.

## Dropped fields
Under `dynamic: false` a query on an unmapped field matches nothing, so a `must_not` on it excludes nothing. A rebuild whose mappings omitted
`status` was accepted, and every banned listing appeared at the cutover.

| option | why not, or why |
| --- | --- |
| Merge the new mappings into the old ones | No field could be dropped, and existing requests would change their meaning silently. |
| A boolean `force` | A script would always pass it, and the next omission would go through. |
| **A list of field names** | A confirmation covers only the fields that its author saw. The error prints the list. |

A removed `copy_to` and `index: false` empty a field in the same way, so they count. A changed analyzer does not: it is the usual purpose of a rebuild.
Neither does a `normalizer`. `null_value` and `ignore_above` were exempt too, which was [bug 242](bugs/242-rebuild-drops-values-unconfirmed.md).

## The lost manual cutover
The catalog held only the latest rebuild. Starting generation 3 overwrote the list of regions that might switch to 2, and after an abort any region could.
Refusing a new rebuild while an unreachable region is pending would let that region block the others. So the latest rebuild carries `heldRegions` for the
generation that it replaces as the target. A catalog that an older build wrote in this state has already lost the list.
