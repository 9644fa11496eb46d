"""The check at full size, on several machines that share nothing but a seed and the time of day."""
