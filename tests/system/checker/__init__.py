"""Checks the record of a show against the promises, using only what the user docs define."""
