# plain-data-at-rest

**Found by** a reader of the project's records (a model).

Data directories and the off-site log are not encrypted. The manual says so, and advises an encrypted disk. No promise depends on it, and it loses no data and gives no wrong answer.

**This needs a feature:** encryption at rest, with keys that can be rotated and that a restored site can still get.
