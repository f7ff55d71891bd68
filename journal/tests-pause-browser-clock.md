# The web page's test pauses a fixed clock

"A click just after the rows have moved cancels nothing" paused Playwright's running clock at `Date.now() + 1000`. With a delay of 1.2 s before
that call reached the browser, it failed with "Cannot fast-forward to the past". A model found this by reading; no ordinary run has failed so.

The test now fixes the time first, and pauses at that time. Timers then stay paused, with and without the delay. Its actions and assertions are unchanged.
