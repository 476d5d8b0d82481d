"""A load with requests of every kind, and the checks of its record. See ../README.md."""
