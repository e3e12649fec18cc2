"""Runs real clusters through the public interface, injects faults and records what happens."""
