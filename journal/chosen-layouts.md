# Layouts that a store chooses
