# Repeats of the check of the promises

Each repeat holds recorded histories against [the list of promises](../tests/audit/promise-list.md).
