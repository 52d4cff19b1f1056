# Keys with a right and some collections

**Problem.** Any key that could write could drop any collection or drain a server, and a change of keys needed two restarts.

**Rights.** Taking drops away from `read-write` would have broken every program that follows the released docs, and a file with a new right cannot be read by an older server during an upgrade.
So `read-write` stays, as the older name of `admin`, and `write` is new. A route that is not listed needs an admin.

**Where the scope is checked.**

| Option | Verdict |
|---|---|
| On the name in the path, before the body is read | gRPC has the name in its body, and an alias or `@ID` would get round it. |
| **On the collection's own name, wherever a name is resolved** | Chosen. There are three such places for calls on points: `resolve`, `look_up` and a search's `known_target`. Imports, backups, routes and aliases have one each. |

A check that a new handler forgets would leave it open. So a key with a scope is refused on every route that `heeds_scope` does not list. Such a key can still tell a name that exists, by 403, from one that does not, by 404.

**Following the file.** A thread reads it each second, and takes a change up once two reads agree, so that a file that is half written revokes nothing. A call holds its key, and a key that has gone is marked, so that
a stream's next batch fails. The shares of memory, turns and queues had all been sized by the number of keys at the start. They now follow it, or a key that was added later would have had no share of its own.

**Not done.** The slow log does not name a search's key, and `status` does not show whether all servers have the same file.
