# Thin hours, and choosing rollups by cost
