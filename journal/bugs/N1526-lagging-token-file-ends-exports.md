# N1526: a router whose token file lags ends other routers' exports

**Found by** an independent tester, which was a model. It is open, and no fix has been tried.

**Cause.** Every router ends the exports of tokens that its own file lacks. It cannot tell a token that was removed from one that it has yet to get.
Ending only those of tokens that it has known would let an export outlive a token that is removed during a restart.
