# N53: a damaged segment is fetched again every second (open)

**Found by** an independent tester, which was a model, on real processes.

**How it shows.** With four damaged files of 21 MB, an idle store copied 1,683 MB in 20 s. 0.2.0 copied none.

**Cause.** It came with W29's fix, and the tries have no back-off.

No fix has been tried, and there is no test yet.
