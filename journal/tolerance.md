# A ladder as one run, and how a tolerance chooses its caps
