# 191. A follower behind a very slow Raft link never catches up

**Found by** a model fixer, from a lead in the list of bugs.

**How it shows.** At 40 kB/s, a follower had not recovered 150 s after it began to copy three entries of 400 kB. The script
`partition_slow_raft_link` is expected to fail. Its control was not run.

**Cause.** Not confirmed. By reading, the fix of bug 66 resets a connection after 5 s without a reply, and one such entry takes 10 s.

**Tried in vain.** Doubling that timeout at each reset, while the follower answers Raft's heartbeats, did not make the script pass, and was
reverted. `AppendWindow` also sends a further probe after 500 ms, and Ratis times its requests out; neither was examined.
