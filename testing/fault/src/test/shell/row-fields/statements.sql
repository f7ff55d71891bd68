-- Views that select a field of a whole row which another view returns.
CREATE TABLE parcels (id int, kg int, cm int);
INSERT INTO parcels VALUES (1, 5, 40);
CREATE VIEW parcel_rows AS SELECT parcel FROM parcels parcel;
CREATE VIEW forwarded_rows AS SELECT parcel FROM parcel_rows;
CREATE VIEW weights AS SELECT (parcel).kg FROM parcel_rows;
CREATE VIEW forwarded_weights AS SELECT (parcel).kg FROM forwarded_rows;
CREATE VIEW joined_weights AS SELECT (parcel).kg FROM parcel_rows JOIN parcels ON (parcel).id = parcels.id;
