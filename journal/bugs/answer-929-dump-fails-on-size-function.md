# answer-929: `pg_dump` failed on a view that calls a size function

**Found by** a model tester of the fixes of access control. It was a regression of [security-921](security-921-view-shows-true-size.md), and was never released.

**Cause.** The printer verifies a view's text by comparing plans. Only the view's own plan had `$size_in_view`.

**Fix.** An analysis that only stores or prints keeps the plain function. That costs nothing.

**Test.** `AccessPathTest.viewWithASizeFunctionIsDumped`. A first version called `pg_get_viewdef` under an empty search path, and passed without the fix.
