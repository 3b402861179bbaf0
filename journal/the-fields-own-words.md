# The field's own words

**Problem.** The media path had a private language. A search for FEC, GSO or "active speaker" found nothing, and "seal" and "line" each meant several things.

**Choice.** One commit renamed identifiers by their declarations, with `go/types`, and refused any name that would shadow another. A search and replace could not tell `floor`, the speaker, from `floor`, a bound.

| Was | Is |
|---|---|
| floor; parity; run | active speaker; FEC; GSO batch |
| cut; thin; `congestion/line` | partition; low-bandwidth; `congestion/sharedlink` |
| review, ration, rung | reallocate, budget, level |
| `Legacy`, `Dating`, vouch | inherited estimate, watermark, liveness |
| seal, of an uplink; box; `heedX` | mute boundary; office relay; `onX` |

Names that users see stay: `take_floor`, `thinned`, rulings, and the lab's `parity` and `box`. Many local variables and test names still have the old words.

**What failed.** Office relays speak JSON with Go's field names, so renaming two fields changed their wire format. The test that reads `messages-1.json` caught it, and tags now hold the old names.
