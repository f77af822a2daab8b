# 455. Two voters took turns at refusing a pre-vote

**Found by** the first run of `LogRegionsIT`: a change took 3.16 s after home was cut off.

**How it showed.** With two of five log nodes gone, elections took 1.8 to 2.5 s. Ratis's log showed five refused pre-votes, each by a voter that "still has a valid leader", up to 1.5 s after the cut.

**Cause.** Ratis resets a follower's timer when it grants a pre-vote, and judges the old leader by that timer. A candidate needed both voters. Whichever had granted one round refused the next. The first refusal came from the distant voter, whose timeout is longer.

**Wrong guess:** split votes. The term rose only once.

**Fix.** Before a pre-vote, a follower forgets a leader that has been silent for the configured timeout. A leader then served 1.3 and 1.6 s after the cut. `LogRegionsIT` failed without it.

**Cost.** One more use of reflection on Ratis.
