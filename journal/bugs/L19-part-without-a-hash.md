# L19: a part from 0.1.0 takes other contents

**Found by** an independent tester, which was a model.

**How it showed.** A part was staged under 0.1.0, and sent again with other rows after the upgrade. It got 200 `duplicate`, and those rows were lost.

**Cause.** 0.1.0 kept no hash, and a missing one was taken as equal to any.

**Fix.** From version 3 of the rules it gets 409, as a push that cannot be compared does.

**Test.** `LateRequestsTest.aPartWithoutAHashIsNotTakenForAnother`.

**Cost.** A true repeat of such a part gets 409 too.
