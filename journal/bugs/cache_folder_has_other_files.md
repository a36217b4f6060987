# A node wrote two files that the manual did not name

- **Status:** fixed
- **Harm:** broken promise
- **Test:** none, since only the manual changed

An independent tester of spread namespaces found two files in a node's cache folder beside those that the manual lists.
[The page on caches](../../docs/operating/caches.md) now names them.
