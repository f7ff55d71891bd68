# An LDAP server that accepted and hung blocked all logins

`FailoverServerSet` skips only a server that refuses the connection. Each login now runs its whole exchange on one server after another.

That alone still hung without a timeout on `ldaps`. The library starts the handshake in its connect thread, with no read timeout, and its host name verifier then waits for the handshake's lock. `TimeoutSocketFactory`
sets the timeout before the handshake. `SingleSignOnTest.directoryServerThatNeverRespondsIsSkipped` hung for ten minutes without it.
