# Bug 515: an import empties every server's cache

Fixed. Its cause and its fix are in [imports-beside-searches.md](imports-beside-searches.md), which covers how imports share memory and CPU.
