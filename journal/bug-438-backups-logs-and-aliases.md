# Bug 438: one of the small faults of backups, logs and aliases

Fixed. Its cause and its fix are in [bug-437-438-backups-logs-and-aliases.md](bug-437-438-backups-logs-and-aliases.md), together with bug 437.
