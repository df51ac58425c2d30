# Gates by blocks, with no charge ever named
