# Two ways around a resource group

- A member with `CREATEROLE` created a user, which had no group. Assigning the creator's group would override the group of the roles that the new user joins, and deriving it from the `ADMIN` option
  would let the creator revoke it. The role therefore stores its creator's group, which applies only if no membership gives one.
- Under `max_temporary_bytes = '2 MB'`, a cursor spooled a result of 640 MB. The limit now applies to each result's file. Many open cursors together are still bounded only by `spool-limit`.

Both cases in `ResourceGroupTest` failed before the fix.
