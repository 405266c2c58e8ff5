# N1527: an export to a very deep folder kept a router's cores busy

**Found by** an independent tester, which was a model.

**Cause.** The router lists each folder above a URI. With 1,800 of them, a tenant's one request got no answer in 30 s.

**Fix.** A URI may be 100 folders deep.

**Test.** `DataFilesTest.soIsOneBelowHundredsOfFolders`.
