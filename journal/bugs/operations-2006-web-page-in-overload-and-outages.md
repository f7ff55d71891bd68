# operations-2006: the web page in overload and outages

**Found by** a model tester who used it as an operator, at a268d96c.

| Symptom | Cause | Fix |
|---|---|---|
| Four roles of a full resource group typed in History, and everybody got "too many requests" | Each superseded search held one of 16 permits while it waited | A request carries its tab and its index, and cancels the tab's earlier ones. A group has at most 16 of 64 permits, and superusers need none |
| Such a search said only "Waiting for an answer" | The page's statements are unlisted | After 4 s the page asks for the reason in the queue |
| The link of a dead coordinator's statement was blank | Only an answer showed the tabs | Errors show them too, and the page falls back to the record |
| A pause of a worker was drawn as work, and a profile had two processor times | Operators measure elapsed time | A worker scales them to its measured processor time. The timeline names the worker that lacked a processor longest |
| A canceled join ended "at 1.71 ms" | An unfinished fragment has the end 0 | It ends at its report, and is called unfinished |
| Without the catalog, "No statement matches" | | A notice names refused writes, silent workers, or a disabled history |
| The message of a failed logout or cancellation vanished | A refresh cleared the one banner | Each has its own |
| Usage had no links | | Exact filters for a role and a group |
| A long role name pushed Cancel out of view | | Names are cut, and that column is sticky |

Back restores the scroll position, sorting keeps the focus, searches are trimmed, and each screen has a title.

Reading the thread's processor clock for each operator would attribute a pause exactly, but costs a system call per batch. With scaling, the operator that a pause hit keeps too large a share, while the sum is right.
Failing a search at once in a full group would need no permits, but would never succeed in a group that always has a queue.

**Test.** `WebOperatorTest`, whose ten browser tests all failed before.
