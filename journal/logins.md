# Logins that leak nothing

**Web logout.** The cookie was a signed claim that any node accepted for 8 hours, so a copy outlived the logout.

| Option | Why not, or why |
|---|---|
| Broadcast a revocation | A worker that is cut off or restarts misses it, and the login revives |
| Store logins in the metadata | A commit per login, and no logout while the catalog is down |
| Keep the login on the node that serves the page | It would no longer be valid on other nodes |
| **Keep it in the memory of one worker, named in the cookie** | Any node forwards to that worker. A failure ends the login and cannot revive it |

**Failed logins.** Delaying only failures gains nothing: a guesser stops waiting, or opens many connections. The reply to a
right password is therefore delayed too, and concurrent attempts get consecutive reply times. Counting by user alone would let
anybody lock out the administrator, and by host alone would let one stale job delay a shared application server, so the key is the
pair. Guessing one password for many users from one host is not slowed.

**A second look at the role.** A client could fetch the salt, wait up to 60 s while the password was changed or the role was
created again, and finish with the old password. The verifier is now compared again after the proof.

**SASLprep.** The library normalizes first and checks afterwards, as the RFC says. libpq checks first, and maps U+200B to a space
where the library drops it. We follow libpq, as PostgreSQL's server does, so pgjdbc cannot log in with those few passwords.

**Certificates.** Raising `sslmode=prefer` to `verify-ca` when a root file exists would refuse a server without TLS, which psql accepts.
A socket factory that always verifies leaves the mode's other meaning alone.

**Cancel.** Running statements sort first, so each cancel or refresh moved another button under the pointer. A confirmation dialog
would cost a click every time. Rows now keep their order while the pointer is over them, a button that has just replaced another
is disabled for 1.5 s, and the error banner no longer shifts the page.
