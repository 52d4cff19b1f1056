# Bug 634: a fault behind nginx

Fixed. Its cause and its fix are in [bug-353-634-nginx.md](bug-353-634-nginx.md), together with bug 353.
