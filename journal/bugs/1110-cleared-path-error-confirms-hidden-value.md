# 1110. The error for a cleared path confirmed a guess of a hidden value

**Found by** an independent model tester of the fix of [288](288-update-keeps-other-spelling.md#unmapped-paths), on real processes. No release had it.

**How it showed.** `offers.reserve_price` was hidden, in an unmapped array. A `write` key added `"offers.note"`, and sent 2,000 guesses of the array, each with an invalid `views`. Only the right guess got the error of `views`, and nothing was saved.
A null inside a hidden object likewise told whether a key there began with a guessed prefix.

**Cause.** An array of objects beside a longer key got 400 unless it equalled the stored one. The refusal also ignored whether the path was hidden.

**Fix.** Only a null or an empty array is refused, as the manual says, so the rule compares no values. An update that clears a hidden path is not refused.

**Rejected.** One error for every 400 of an update with a hidden field. The status would still confirm the guess, and ordinary mistakes would lose their reason.

**Cost.** Those updates keep the longer key, as in 0.4.0, which is a part of the remainder of 288. A null at a visible path still tells that some key continues it; see [922](922-script-error-reveals-hidden-number.md).

**Tests.** `ScriptedUpdateTest.confirmsNoGuessOfAHiddenValueBesideALongerKey` and `refusesANullBesideAVisibleLongerKeyInAnUpdateOfAHiddenField`.
