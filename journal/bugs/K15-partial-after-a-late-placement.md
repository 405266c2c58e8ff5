# K15: a partial answer when quorum is lost just after a placement

**Found by** the simulation, seed 40205754.

**How it showed.** Without quorum, a router that had just started gave a partial answer, though writers and the store ran.

**Cause.** The only store got its first slots 68 ms before quorum was lost. A store takes new slots over once its standby has caught up, and looked
at that with each epoch, or else once a second. No epoch came, and it needed two looks. The router waits one second for slots that nobody
holds, and then scans files alone.

**Wrong guess.** That it was B2. The simulation's feed has no epochs, and the store had heard of every commit.

**Fix.** While a standby waits and no epoch comes, `Publisher` looks every 100 ms.

**Test.** `SlotMovesTest.aStoreThatIsPlacedJustBeforeQuorumIsLostServesLiveRowsBeforeRoutersGiveUp`. The seed is in `SimulationTest`, but any
change in timing alters its course, so its passing proves little.

**Cost.** None that we know of.
