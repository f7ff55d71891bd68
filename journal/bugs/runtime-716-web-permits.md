# runtime-716: one role's searches locked the administrator out of the web page

**Found by** a model tester of the web page.

**Symptom.** Every page answered "too many requests at once" for 25 s.

**Cause.** Each search of the history waited for its role's resource group, and held one of the worker's eight permits.

**Fix.** The pages of the history have their own 16 permits, and the other pages another 16. One user gets at most four for one page.

**Left.** The browser does not abort a superseded search, so a user's own fifth one is refused. Four such users take all permits of the history pages.

**Test.** `WebPermitTest`, which fails on 0.5.
